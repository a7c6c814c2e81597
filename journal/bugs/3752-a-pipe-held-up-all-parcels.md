Status: fixed

Found by: a model, in [the review of parcels](../review-of-parcels.md).

# 3752: A pipe among the parcels held up all the others, and names reached the terminal

**How it showed.** `tallyline parcel deliver` waited for ever on a named pipe, delivered nothing, and ignored SIGTERM. Its errors also printed files' names as they were, with any escape sequences.

**Fix.** It refuses whatever is not an ordinary file, and escapes each parcel's error.

**Test.** `TestAPipeAmongTheParcelsHoldsUpNoOtherAndNamesStayText`, in `e2e`.
