Status: fixed

Found by: a model that tested the fixes of 2510 to 2514 with files of its own.

# 2542: A looser reader let wrong files through

**How it showed.** Those fixes passed every file of their own generator. But each of these gave a wrong result with status 0, and most had been refused before.

| The file | The result | Fix |
|---|---|---|
| A row above the headings, with an amount like a year | That person was left out. | An account in its own column makes the line a row. |
| `410,50` before an invoice number, or beside amounts with decimals | 410.00 was paid. | A round amount vouches for nothing, and one row cannot vouch for all the others. |
| The title `All Amounts In British Pence` | 380 pence were paid as 380.00. | Capitals make no name after a word such as "amounts", or in brackets. |
| `Amount (tkr)`, `Balance (overdraft)` | The scale or the sign was wrong. | See below. |
| `Co-op total` | It opened an account. | Those words name a group, and not a trade. |
| `Amount` beside `Amount after tax` | The gross wage was paid. | A later amount that is worked out from this one is its rival. |

Members such as `J. West` were also taken for totals, and are read again.

**Cause.** [2513](2513-right-files-were-still-refused.md) replaced a list of the words that brackets may hold by a list of those that they may not. No such list can be whole.

**Fix.** Every word in brackets must again be known, but for one that looks like the unit's name. A balance may have no remark.

**Cost.** More right files are refused: [2543](2543-right-files-are-refused-as-doubtful.md). The same tester then found more files of each kind. Most are now refused, and the rest are [2545](2545-some-cut-amounts-are-still-paid.md).

**Tests.** `TestATypedFileThatMayMeanOtherAmountsIsRefused` and `TestAMemberWhoOnlySoundsLikeATotalIsRead`, in `cmd/tallyline`.
