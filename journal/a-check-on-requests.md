# A request carries a check of what decides its payment

A request that was cut or wrapped on its way could pass for another, so that its bill was paid twice ([4310](bugs/4310-a-damaged-request-was-paid-beside-its-bill.md)).
Requests of earlier releases must still be read, and earlier releases must still read ours. Only the last option below was built.

| Option | Verdict |
|---|---|
| A mark at each end, as a link has | It finds a cut, but no damage in between. |
| Put the reference before the name card | It moves the place where a cut does harm, and does nothing about wrapping. |
| A required option, `req-check` | Earlier releases would refuse every request. |
| A check of the whole text | A payee's app may add a note and a till afterwards, and a messenger may write `%2F` as `/`. Both would break it. |
| A check of the values of `amount`, `instruction`, `at`, `most` and `age`, as the first option | Chosen. It costs 13 bytes, so a request with a card of five signatures grows from 402 to 415. |

The first draft also covered the account's number. That number has check digits of its own, and two tests rightly expect a request with another number to be read and to show no name.
The first draft also made the check first, which turned documented refusals such as `bad_amount` into `bad_invoice`.

The check has 24 bits and no secret. It finds accidents, and no forgery. It does not cover a note, or the `till` of a printed code: without those the right account still gets the right amount, and no bill stays open.
Most cuts of a printed code fall in its name card, and are refused for that ([4462](bugs/4462-a-printed-code-that-was-cut-short-was-paid.md)). Punctuation after the date is no damage ([4463](bugs/4463-a-request-that-ended-a-sentence-was-refused.md)).
