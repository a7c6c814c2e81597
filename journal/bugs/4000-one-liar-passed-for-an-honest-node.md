Status: fixed

Found by: a model, by random plots, in [the review of the final fixes](../review-of-the-final-fixes.md).

# 4000: A liar was asked for room twice, so two liars passed for three nodes

**How it showed.** In a great crowd, honest nodes took 3 s to shake hands. A liar answered each of a shop's queries in 2.5 s, and at last said that it had no room. The other liar then said so too, and then the first one again. The shop took three denials for an honest shortage and gave way for three minutes. It settled after 195 s, where the promise is 110 s. Nothing was lost. No release had this.

**Cause.** A device counts denials, and relies on asking each denier last. But each slow answer made it call one more honest node, hang up on that, and ask it last too. Once all seven were to be asked last, the liar was as likely to be asked as any.

**Fix.** A node whose last word was that it had no room is asked after even the slow ones. The same shop now settles in 88 s.
Counting each denier only once would not do: on a quiet day, a device with one node in reach would ask it without end.

**Test.** `TestALiarThatMakesHonestNodesLookSlowIsNotAskedForRoomTwice`, in `client`.
