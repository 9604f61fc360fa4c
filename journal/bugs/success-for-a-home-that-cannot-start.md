# Commands reported success for a home that could not start

**Found by** independent testers of operations and of the API (models).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `check-config` passed a faucet amount below the minimum balance, and two listeners on one port. | Only the start compared them. | It checks both, with the derived peer address, and loads the node's key. | `TestCheckReferencesRefusesSettingsThatCannotStart` |
| `init` left a dangling `accounts.bin`. A `cp` over its source changed every old home. | It made a hard link, which on Linux links a symbolic link itself. | It copies the file. | `TestHomeHasItsOwnAccountsFile` |
| After a rebuild or an export as root, the service got `permission denied`. | Replaced files belong to their creator. | These commands, and a later `start`, refuse root on another user's home. | `TestRootMayNotWriteToTheHomeOfAnotherUser` |
| Conversely, `init` refused a new disk that was mounted at `data`. | `lost+found` counted as data. | It is ignored. | `TestCreateAcceptsANewFileSystemAtTheDataDirectory` |
| After a full disk, a second `init` called a home without a log initialized. | The log's other files counted as data. | `init` removes them. | `TestCreateCanBeRepeatedAfterItsLastWriteFailed` |

Giving each new file to the home's owner was rejected: root would change the owner of whatever a symbolic link in that home names.

**Cost.** Each home stores its own `accounts.bin`. Homes of earlier releases keep their hard link until the operator replaces it by a copy.

**A wrong first version** derived the peer listener without the validator's own entry in `peers.addresses`. `TestHomesOfEarlierReleasesResume` showed that.
