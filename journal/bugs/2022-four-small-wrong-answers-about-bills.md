Status: fixed

Found by: models that tested the wallet and the service.

# 2022: Four small wrong answers about bills

**A till for staff that opened a link blamed the credit limit,** since the wallet looked only at credit. It now says that it only takes payments.

**A bill named `/` could not be fetched,** since Go's router takes that segment for a final slash. It has a route of its own.

**The service did not say that a note was cut.** It gives `note_cut_to`, as `pay` does.

**A link with a full stop after it was called cut short.** Punctuation after a whole link is dropped.

**Cost.** None was seen.

**Tests.** `TestATillForStaffThatOpensALinkSaysThatItOnlyTakesPayments`, `TestTheServicePaysManyAtOnceAndSaysWhatItPaid` and `TestALinkIsReadWholeOrNotAtAll`.
