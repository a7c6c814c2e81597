# One history for the command line and the wallet

Each front end kept its own copy of the account's statement, under its own rules. The command line kept 100 lines and the parts of open bills, and kept nothing new if it missed any.
The wallet kept everything, in pages with gaps, but showed the device only the newest page. So each had checks that the other lacked: the wallet refunded any payment and
doubted a receipt however old, while the command line alone remembered an old part of a bill.

| Option | |
|---|---|
| The command line's rules for both | The wallet would lose search, export and takings with no signal. |
| The wallet's pages, all given to the device for each check | 0.6 s a sale in the browser, at 20,000 payments. |
| An index of the bills in each page | A bill's last part looks like a whole payment, so every reference would be listed, and rewritten at each sync. |
| **The wallet's pages, and the device says from what date it needs them** | Chosen. An ordinary sale reads no old page. |

A receipt needs the pages since its own date, a request those since it was made, and a refund those since the payment. A bill needs the whole history only
when its parts' references say that less is due than the parts add up to, which is how a missing part shows.

Each page is written before the list that refers to it, so a crash leaves at worst a page that the next one overwrites. A page that is missing or damaged turns the older pages back into a gap.

The command line pays for this with a folder that grows by 160 to 200 bytes a payment, and `payments` and `refund` read all of it: 0.3 to 0.4 s for 4,700 payments, on a busy machine.
