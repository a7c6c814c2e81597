Status: fixed

Found by: a model that tested the operator's tools.

# 2822: A proposal that finished another folder's move was called refused

**How it showed.** An import was killed after 400 of 4,000 rows, and was proposed again from another folder. The approval opened the rest, but the inbox then showed `refused` and `name_used`, and the import wrote no `accounts.csv`. If the approval was killed too, it could not be run again. Release 2.0.0 does the same.

**Cause.** A part that another import has brought gets `name_used`. Sending the orders passed over that answer, but the inbox took it for the refusal of the whole proposal.

**Fix.** The inbox passes over such a part by the same test. If another import has brought every part, the proposal is refused with `already_imported`.

**Cost.** None is known.

**Test.** `TestAProposalFinishesAMoveThatAnotherImportBegan`, in `app/steward`, fails without the fix. The finder's script passes on four nodes, with and without the second kill.
