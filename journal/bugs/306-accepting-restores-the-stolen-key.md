Status: fixed

Found by: the review of 13a9591.

# 306: `account accept` puts the stolen recovery key back

**How it showed.** A member whose key was stolen was invited again, and gave `--new` the name that the key's file had always had. The thief could add devices again.

**Cause.** So that the command could be run again, it took any key of the account in that file for the one that its earlier try had made.

**Fix.** Before it writes a new key, the command leaves an empty file in the device's folder, named by the hash of that key and the invitation. It reuses only a key that has such a mark.
The first sketch noted the key alone, which would have brought it back under a later invitation.

**Tests.** `TestAcceptingAnInvitationDoesNotBringBackTheOldKey`.

**Cost.** One empty file. The command must be run again with the same `--device` as well as the same `--new`.

**Second reader.** With the fix taken out, its test failed as stated. By reading, the other commands that write a new key reuse a file only with its own order beside it.
