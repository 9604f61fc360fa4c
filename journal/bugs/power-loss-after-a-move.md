# A power loss after a move emptied the copied files

- **Found by** an independent tester of the recorded history (a model), on real processes and ext4 loop devices.
- **Symptom.** A home was copied with `cp -a`, and its validator voted. After a power loss 4 to 8 s later, its key, genesis, log and ledger files were empty. It did not start, or had lost its signing state and reported blocks.
- **Cause.** A start took the existing files as durable, and synced only those that it wrote.
- **Fix.** Before it opens its stores, a node syncs its key, genesis and configuration, the files that the latter names, three levels below `data`, and their parents, through symbolic links. A failed sync ends the start. This covers a restored backup and the files in `import` too, which we did not run. No rule of validity, finality or signing changed.
- **First attempt.** It synced every entry of the home instead. A follow-up tester of storage (a model) showed that this missed TLS files in a subdirectory, and that an unrelated link to a failed disk ended the start.
- **Rejected.** `syncfs` exists only on Linux, and waits for the writes of other programs.
- **Cost.** One sync per file at each start, 32 at a time: 23 ms for 30 clean files and 2.3 s for 10,000, measured once on a busy disk. The first start of a copy waits until it is on the disk.
- **Test.** `TestStartSyncsTheFilesOfACopiedHome` shows through inotify that the start opens each file; it cannot observe the sync itself. Both failing cases of the tester passed one rerun, and the first failed again without the fix.
