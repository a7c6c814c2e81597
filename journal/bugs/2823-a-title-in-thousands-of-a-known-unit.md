Status: fixed

Found by: the model that fixed the reading of files.

# 2823: `Amounts in 1000 EUR` was read as euros

**How it showed.** Below that title, or `Beträge in 1.000 €`, an amount of 380 was read as 380.00. So it was beside `1000 EUR` in a column of currencies.

**Cause.** Since [2607](2607-plain-titles-were-refused.md), one known unit among such words was enough, and a plain number was not taken for a scale.

**Fix.** A unit is not whole if a power of ten, a short scale such as `k`, or a word such as `half` stands before it, or ends the phrase just after it. `in 1,000` before a unit is a scale anywhere in a title. A model that tested this found that `in EUR 1,000`, `in 100 EUR`, `x € 1.000` and `(1000 EUR)` still passed, so those are scales too.

**Cost.** The title `Paid in 1000 KES notes` is refused too.

**Test.** `TestAMultipleOfAKnownUnitIsNotThatUnit`, in `cmd/tallyline`, fails without the fix.
