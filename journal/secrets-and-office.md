# Secrets and office

**The problem.** A removed steward took a member's account and spent its limit ([bug 4190](bugs/4190-a-repeated-order-kept-its-secret.md)). The ledger voids every order and invitation at a removal, but a command that is run again made a new order with the old key.

**The rule.** No secret comes into use after somebody who could have seen it has left office.

## Every secret that a steward or a clerk can see

| Secret | Who sees it | After they leave |
|---|---|---|
| An invitation that is open | any steward; the clerk, if it is the clerk's | The ledger voids it. |
| A key in a file whose order has not been carried out: `account open`, `invite`, `replace-recovery` | any steward; a clerk who ran the command | The command draws a new key. |
| An import's secret in `plan.json` | the same | The parts that are not open get a new one. The stewards do not issue invitations from a secret that a serving clerk has. |
| A device's key, in the folder of the stewards' `device add` | any steward | The command refuses the folder. We had left this one out ([bug 4425](bugs/4425-a-removed-steward-kept-a-device.md)). |
| A key that goes with a `--draft`, or is given as `--public-key` | its drafter | A change of the stewards voids the draft, and no command drafts it again. Drafting needs no key, so nothing can tell who else the drafter was. The signers are shown the key, and must know whose it is. |
| The console's invitations | the drafter alone, since they derive from the drafter's own key | Nobody else can draft them again. |
| A whole recovery key that is in use | its steward or clerk | It stays good. It is the member's only key, so voiding it would lock the member out. SECURITY.md says so, and `--invite` avoids it. |
| The secret that opens receipts | nobody: the program that draws it forgets it | A removal voids a waiting change. `secret change` replaces one that a doctored program may have kept. |

## Options

| Option | Why not, or why |
|---|---|
| The ledger refuses a key that it has seen before a removal | It has never seen the key of an import that lacked a signature, which is one of the two cases that were found. |
| Every new draft gets a new key | It needs no knowledge of who has left. But an opening is carried out once by its keys, and one part of an import can be superseded while the others are still good. New keys for those could open their accounts twice. |
| Refuse the old file, and ask for a new path | An import that is half in can be finished only from its folder, and the manual says that every command can be run again. |
| Dismissing the clerk voids every open invitation | It would cover a clerk who mails the stewards' invitations too. But it needs a new rule, and replacing a clerk would end up to 300,000 invitations that the clerk never saw. |
| **A new key just when somebody has left** | Chosen. That same event voids the old orders, so the old and the new cannot both open an account. |

A proposal can be approved with no file at hand, so the programs alone cannot keep the rule. Under version 5 a clerk's leaving therefore supersedes every waiting opening ([bug 4424](bugs/4424-a-dismissed-clerks-import-was-approved.md)). It has a mark of its own, since the clerk's setting is also decided each time that the same clerk is appointed for more.

## What is left

- The invitations of a proposal that was approved while the clerk served, and under version 4 any approval ([bug 4426](bugs/4426-a-clerk-knows-the-stewards-invitations.md)).
- By reading, `FILE.order` loses its record of a serving clerk if the stewards draft it again, as after a change of the threshold.
- Before version 5, removing a steward does not void the clerk's orders. The clerk's program draws new keys all the same. If a lying node has held back one part of the clerk's import, it can still open those accounts with the old keys, and a list with no old numbers then has them twice.
- A folder that an earlier release left does not say whether a clerk has run it, nor whether it was drafted again after a removal.
- An invitation that a steward hands to the clerk is like one that is mailed: nothing records who has read it.

We first meant to let the stewards take over a serving clerk's import with a new secret. The clerk's last order could then still arrive and open its members a second time, so they are refused until the clerk has finished or left.
