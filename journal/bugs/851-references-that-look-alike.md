Status: fixed

Found by: the model that attacked the fix of 849.

# 851: a reference that looked like one that was paid, was paid again

**How it showed.** `cooperative pay` paid `inv7`, and again with the blank braille cell U+2800 after it, in two runs of two. So it did for an accent that was a separate character, and for two spaces in place of one.

**Cause.** [845](845-a-space-made-a-new-reference.md) and 849 each listed characters to trim or refuse. No such list is whole.

**Fix.** The list is gone. The reference of a pay-out, a write-off or dues is words of visible ASCII with one space between them, and any other gets `no_reference`.
The command line and the console ask that of what is typed, of an order's file, and of a proposal that is approved, since one steward could draft either by other means.
A member's `pay --ref` is left free: it is a note for the payee, and nothing is paid once under it.

**Tests.** `TestAReferenceThatCouldPassForAnotherIsRefusedWhoeverDraftedIt`. `TestAReferenceWithAnInvisibleCharacterIsRefused` demanded that `Café n° 7` be taken, and now has a plain reference in its place.

**Cost.** A reference cannot have an accent, or be in another script. One that an earlier build paid cannot be given again, so the refusal says to look before it is spelt another way.
The ledger still takes any printable reference, and compares them byte for byte. `INV7` and `inv7` are two, and so are `O` and `0`.

**Tester.** On seven real nodes, eleven spellings of a paid reference, given directly and as proposals, were each refused or counted as the repeat, and the payee was paid once. A proposal and a signed file from an earlier build, with a blank braille cell, could not be approved, signed, proposed or submitted, and the proposal could be withdrawn; the console in Chromium gave the reason. The new test fails without the fix.
The edited test was not wrong in itself: it demanded that `Café n° 7` be taken, which the fix gives up on purpose and records as its cost, and all of its refusals are kept.
