Status: fixed

Found by: a model that followed up a tester's lead.

# 2920: An `init` that was killed could not be run again

**How it showed.** `tallyline-node init` was killed as it put `data/new`, `config.json` or `card.json` in place. Each later run failed with `file_exists`, and the folder had no card.

**Cause.** The key was written first. The fix of 2485 removed it after an error, which a killed program cannot do.

**Fix.** The flag `data/new`, which says that a key has never voted, is written before that key. A later run finishes the folder with the same key, if the flag names it and there is neither a card nor a charter. Any other key is refused as before, and no flag is ever written for a key that was there already. A lock on the folder keeps two runs from mixing one's flag with the other's key. This replaces the fix of 2485, so `init` never removes a key.

We did not simply write the key last, since a kill would then leave a card for a key that does not exist.

**Cost.** If a card is moved away before `join`, a second `init` writes the card and the configuration again, where it used to refuse. A run that is killed after its card is in place has made a whole folder, and a repeat still says `file_exists`.

**Tests.** `TestAnInitThatWasKilledIsFinishedWithItsKey` and `TestInitLeavesAloneAKeyThatMayHaveBeenUsed`, in `cmd/tallyline-node`.
