# A member's books

## The problem
The command line's CSV had no names or running balance, and showed the invoice `INV-2027-0042` as `till-2-eKsAQuDbfGXE/12.00`. Accounting programs want a bank's format. A year of a busy till, which we take as 4,000 sales a day or 1.46 million lines, had to export in seconds and in bounded memory.

## Where the lines come from
A device keeps only a window of its history, and the wallet's *Export* lists that, with payments that are not yet confirmed. Books need lines that never change, so the new writer reads the committee's statement and asks the device only for bills' ids and notes. *Export* stays, since it needs no signal and has columns of its own.

Nodes tell a member only the present balance. The writer fixes one height, and gets an earlier balance by adding up the lines before the period or subtracting those since, whichever span fewer days. A query for one account's past balance would save that pass, but needs an index that nodes do not have.

## The ids

| Option | Fails when |
|---|---|
| The line's place in the statement | the export does not start at the beginning |
| `DEVICE:SEQ` | a spend bounces, which makes two lines; a transfer has no number; an accepted loss gives the number to another payment, which the program would then skip |
| Height and place in the block | a payment is confirmed again after a loss, and is booked twice |
| **The number and a digest of the line; for a transfer, the height, a digest and a count** | chosen |

OFX refuses `--after`, `--limit` and `--newest`, so that the count always starts at the beginning of a block.

We tried OFX 1.0.3 with two headers, and 2.1.1. libofx 0.10.9 read all three alike, and warns about UTF-8 in each. We chose 2.1.1, since any XML parser can check it. No other accounting program was tried.

## Speed
Seven nodes and the command shared four cores of a machine whose load was 30 to 110, with no delay between them. Each figure is for the CSV of 1.46 million lines.

| Pages | The allowance counts | Time | The command's CPU | Runs |
|---|---|---|---|---|
| JSON | the signed bytes | 90.6 s | 35.9 s | one, with the command kept to two threads |
| JSON | the bytes sent | 30.5 s | 28.0 s | one |
| packed | the signed bytes | 18.6, 18.9, 18.7 s | 12 s | three, in turn with the next row |
| **packed** | **the bytes sent** | **12.3, 13.8, 12.0 s** | 12 s | three |

OFX took 15.4 to 16.9 s in three runs. The command's peak memory was 24 MB with the first design and with the last. A statement of one line took 0.04 s, and the newest 20 lines of the year took 0.12 s.

**Our first guess was that decoding JSON was the limit. It was the account's allowance.** Each node gives an account 500 KB a second, and counted a page as it was signed, at about 250 bytes a line. Seven nodes therefore gave 14,000 lines a second, whatever the hardware. The form that updates already use for their news takes about 45 bytes, and it cut the command's CPU too. Nodes then began to count the deflated bytes, which are what the line carries. The time that a page takes is still charged at twenty times.

Quicker paths for a cell's formatting and for a bill's reference took the command's CPU from 16.9 s to 12.6 s, in one run of each. That CPU is now the limit, and the cells' formatting was its largest part.

These figures flatter in three ways. Each payer made 500 sales in a row, so the pages deflate better than a real till's. The till's table had no bills, so each look-up missed. And the pages are fetched one after another, so a round trip of 100 ms would add 73 s to the year's 730 pages. Fetching several spans of time at once would hide that, and has not been tried. A long statement was not timed in a browser.
