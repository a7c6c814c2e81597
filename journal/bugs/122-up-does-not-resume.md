Status: fixed

Found by: the review of 13a9591.

# 122: `up` did not resume its own folder

**How it showed.** Once the stewards had removed nodes, `up` never said "ready". After a kill while it was founding, it refused the folder.

**Cause.** It waited for every folder's node to be ready, which one with no seat never is. A founding that was cut off left keys, which are never overwritten.

**Fix.** It waits for the nodes of the newest committee that any folder knows of; the others need only run. A founding first writes `charter.json.founding`, and ends by renaming that to the charter.
While that file is there the keys have never been used, so the next founding removes them. It removes no others.

**Tests.** `TestLong_UpResumesACommitteeFromWhichNodesWereRemoved` and `TestUpFoundsAgainAfterAFoundingThatWasCutOffAndRemovesNoOtherKeys`, in `e2e`.

**Cost.** None.

**Second reader.** With the fixes taken out, the first test hangs and the second fails. By reading, a kill at any step of a founding removes no key that was used.
