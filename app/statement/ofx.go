package statement

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/app/table/sheet"
	"ferrowmere.coop/tallyline/protocol"
)

// The file is a bank statement in version 2.1.1 of OFX, which is XML. XXX is the code of ISO 4217 for no currency.
const (
	ofxHead = `<?xml version="1.0" encoding="UTF-8" standalone="no"?>
<?OFX OFXHEADER="200" VERSION="211" SECURITY="NONE" OLDFILEUID="NONE" NEWFILEUID="NONE"?>
<OFX>
<SIGNONMSGSRSV1><SONRS>
<STATUS><CODE>0</CODE><SEVERITY>INFO</SEVERITY></STATUS>
<DTSERVER>%s</DTSERVER><LANGUAGE>ENG</LANGUAGE>
</SONRS></SIGNONMSGSRSV1>
<BANKMSGSRSV1><STMTTRNRS>
<TRNUID>0</TRNUID>
<STATUS><CODE>0</CODE><SEVERITY>INFO</SEVERITY></STATUS>
<STMTRS>
<CURDEF>XXX</CURDEF>
<BANKACCTFROM><BANKID>%x</BANKID><ACCTID>%s</ACCTID><ACCTTYPE>CHECKING</ACCTTYPE></BANKACCTFROM>
<BANKTRANLIST>
<DTSTART>%s</DTSTART><DTEND>%s</DTEND>
`
	ofxFoot = `</BANKTRANLIST>
<LEDGERBAL><BALAMT>%s</BALAMT><DTASOF>%s</DTASOF></LEDGERBAL>
</STMTRS>
</STMTTRNRS></BANKMSGSRSV1>
</OFX>
`
	// These are the most letters that OFX allows. Some readers count a memo's bytes.
	ofxNameLetters, ofxMemoBytes = 32, 255
)

type ofxWriter struct {
	out *bufio.Writer
	ids ids
	sum protocol.Amount
}

// writeOFX leaves the file without its end if it fails, so that no reader takes a part for the whole.
func (r *reading) writeOFX(w io.Writer) error {
	if r.account.SalesOnly {
		return protocol.Errorf(NoBalance, "a till for staff is not told the balance, which OFX must have; write CSV, or use the owner's device or a bookkeeper's key")
	}
	roster, end := r.Client.Roster(), r.account.Time
	if r.part.Until != 0 {
		end = min(end, r.part.Until-1) // Programs show this as the statement's last day.
	}
	start := min(cmp.Or(r.part.From, roster.Charter.Founded), end)

	o := &ofxWriter{out: bufio.NewWriter(w)}
	fmt.Fprintf(o.out, ofxHead, ofxTime(r.account.Time), roster.Ledger[:4], r.part.Account, ofxTime(start), ofxTime(end))
	if err := r.copyTo(o, 0); err != nil {
		return err
	}
	closing, err := o.sum, error(nil)
	if r.part.From != 0 {
		if closing, err = r.balanceAtEnd(); err != nil {
			return err
		}
	}
	fmt.Fprintf(o.out, ofxFoot, closing, ofxTime(end))
	return o.flush()
}

func (o *ofxWriter) write(r *row) {
	o.sum += r.change
	kind := "CREDIT"
	if r.change < 0 {
		kind = "DEBIT"
	}
	fmt.Fprintf(o.out, "<STMTTRN><TRNTYPE>%s</TRNTYPE><DTPOSTED>%s</DTPOSTED><TRNAMT>%s</TRNAMT><FITID>%s</FITID><NAME>%s</NAME><MEMO>%s</MEMO></STMTTRN>\n",
		kind, ofxTime(r.Confirmed), r.change, o.ids.next(&r.Line), ofxText(r.party(), ofxNameLetters), markup.Replace(r.memo()))
}

func (o *ofxWriter) flush() error { return o.out.Flush() }

func (o *ofxWriter) hasBalances() bool { return false }

func (r *row) party() string {
	if r.other == protocol.Reserve {
		return "Cooperative"
	}
	return cmp.Or(strings.TrimSpace(r.name), r.other.String())
}

// memo begins with what a bookkeeper matches on, and ends with the numbers that lead back to the ledger. Only the beginning is cut to fit.
func (r *row) memo() string {
	var words []string
	if r.Refund != (protocol.SpendID{}) {
		words = append(words, fmt.Sprintf("refund of %d:%d", r.Refund.Device, r.Refund.Seq))
	}
	if r.Kind != protocol.MovedBySpend {
		words = append(words, strings.ReplaceAll(string(r.Kind), "_", " "))
	}
	if r.Device != 0 {
		words = append(words, fmt.Sprintf("payment %d:%d", r.Device, r.Seq))
	}
	if r.other != protocol.Reserve {
		words = append(words, "account "+r.other.String())
	}
	numbers, text := joinWords(words...), joinWords(r.Bill, r.Note)
	text = text[:min(len(text), ofxMemoBytes-len(", "+numbers))]
	return joinWords(strings.ToValidUTF8(text, ""), numbers)
}

func joinWords(words ...string) string {
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), ", ")
}

var markup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "\ufffe", "\ufffd", "\uffff", "\ufffd")

// ofxText cuts a text to so many letters, and keeps it from being read as markup. No text of the ledger's has a control character.
func ofxText(text string, letters int) string {
	for at := range text {
		if letters--; letters < 0 {
			text = text[:at]
			break
		}
	}
	return markup.Replace(text)
}

// ofxTime is in the reader's own zone, since many programs take the first eight digits for the day.
func ofxTime(t protocol.Time) string {
	local := sheet.Local(t.Std())
	_, offset := local.Zone()
	hours := strconv.FormatFloat(float64(offset/36)/100, 'f', -1, 64)
	if offset >= 0 {
		hours = "+" + hours
	}
	return local.Format("20060102150405.000") + "[" + hours + "]"
}
