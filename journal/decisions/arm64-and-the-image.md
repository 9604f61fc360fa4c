# Checks of the arm64 build and the container image

No arm64 machine and no container registry was available, so both were checked by other means. Neither check is part of CI, and the macOS build has still not run.

## linux/arm64 under QEMU 7.2

`GOARCH=arm64 go test -exec qemu-aarch64` passed for `internal/crypto`, `internal/chain`, `types`, and the replay set, transfers, proofs and state files of `internal/payments`.

The ledger's tests passed except `TestTruncationOfAMappedFileIsAnError`, which panics there. Go takes a fault's address from the signal context on arm64, and the emulator leaves that 0 for a SIGBUS, which Go then reports as a nil dereference.
A short program without Bulrush shows the same, and gets the address natively and under `qemu-x86_64`.

`bulrush devnet` executes its own program, which needs `binfmt_misc`. So the network was launched as in the manual, with two arm64 validators, two amd64 validators and an arm64 archive. Every quorum had both architectures.
All 3,800 transfers of two runs of `load` became final. Between the runs, one validator of each architecture was killed and started as the other on the same home. Both programs verified the archive's proof.

An emulator on an amd64 host has that host's stronger memory order, so it cannot show a missing barrier.

## The Dockerfile

Its build command ran on a fresh clone, and its files were copied into an empty directory. There, under `chroot` as user 65532, `init`, `start`, a transfer, SIGTERM and a second start worked.
Docker's parsing of the file, the base image and the volume are untested.
