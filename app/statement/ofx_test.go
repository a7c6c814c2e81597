package statement_test

import (
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/app/statement"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

type booking struct{ DTPOSTED, TRNAMT, FITID, NAME, MEMO string }

type bankStatement struct {
	Bookings []booking `xml:"BANKMSGSRSV1>STMTTRNRS>STMTRS>BANKTRANLIST>STMTTRN"`
	Balance  string    `xml:"BANKMSGSRSV1>STMTTRNRS>STMTRS>LEDGERBAL>BALAMT"`
}

func (m trader) ofx(part client.Extract) (s bankStatement) {
	require.NoError(m.n, xml.Unmarshal([]byte(m.file(OFX, part)), &s))
	return s
}

func TestLoadingPeriodsThatOverlapBooksEachLineOnce(t *testing.T) {
	n := newTown(t)
	shop, starts := tenDays(n)
	books, balance := map[string]booking{}, protocol.Amount(0)
	for i, end := range starts[1:] {
		s := shop.ofx(client.Extract{From: starts[max(0, i-2)], Until: end})
		for _, b := range s.Bookings {
			if booked, has := books[b.FITID]; has {
				require.Equal(t, booked, b)
				continue
			}
			books[b.FITID] = b
			balance += fixture.Must(protocol.ParseSignedAmount(b.TRNAMT))
		}
		require.Equal(t, balance.String(), s.Balance, "day %d", i)
	}
	n.HandOver()
	whole := n.add(shop.number, client.NewDevice{}).ofx(client.Extract{})
	require.Equal(t, []any{len(books), balance, balance.String()}, []any{len(whole.Bookings), n.Account(shop.number).Balance, whole.Balance})
	for _, b := range whole.Bookings {
		require.Equal(t, books[b.FITID], b)
	}
	require.Equal(t, bankStatement{Balance: balance.String()}, shop.ofx(client.Extract{From: starts[10]}))
}

// dump has libofx read a file, and returns the values that it prints after a label.
func dump(t *testing.T, file string) (values func(label string) []string) {
	path := filepath.Join(t.TempDir(), "statement.ofx")
	require.NoError(t, os.WriteFile(path, []byte(file), 0o600))
	var complaints strings.Builder
	cmd := exec.Command(testbin.Need(t, "ofxdump"), path)
	cmd.Env, cmd.Stderr = append(os.Environ(), "TZ=UTC", "LC_ALL=C.UTF-8"), &complaints
	out, err := cmd.Output()
	require.NoError(t, err, complaints.String())
	// libofx gives this warning for every file in UTF-8, and then reads it rightly.
	require.NotRegexp(t, "ERROR|WARNING", strings.Replace(complaints.String(), "WARNING: ofx_proc_file(): OpenSP cannot process an UTF-8", "", 1))
	return func(label string) (found []string) {
		for _, match := range regexp.MustCompile(`(?m)^\s*`+regexp.QuoteMeta(label)+`[^:\n]*: (.*)$`).FindAllStringSubmatch(string(out), -1) {
			found = append(found, match[1])
		}
		return found
	}
}

func TestLibofxReadsEveryLineAndTheyAddUpToTheBalance(t *testing.T) {
	inZone(t, time.FixedZone("", -(3*60+30)*60))
	n := newTown(t)
	shop, starts := tenDays(n)
	values, sum := dump(t, shop.file(OFX, client.Extract{})), protocol.Amount(0)
	for _, amount := range values("Total money amount") {
		sum += fixture.Must(protocol.ParseSignedAmount(amount))
	}
	require.Equal(t, n.Account(shop.number).Balance, sum)
	require.Equal(t, []string{sum.String()}, values("Ledger balance")[:1])
	require.Equal(t, starts[0].Std().UTC().Format("Mon Jan _2 15:04:05 2006 MST"), values("Date posted")[0])

	var ids []string
	for _, b := range shop.ofx(client.Extract{}).Bookings {
		ids = append(ids, b.FITID)
	}
	require.Len(t, ids, 45)
	require.Equal(t, ids, values("Financial institution's ID for this transaction"))
	require.Empty(t, dump(t, shop.file(OFX, client.Extract{From: starts[10]}))("Total money amount"))
}

func TestMembersTextStaysTextInOFX(t *testing.T) {
	n := newTown(t)
	shop := n.open("Shop")
	texts := []string{"</MEMO><TRNAMT>9", "Fish & Chips &lt;", "<!-- ]]> <?x", "Ñandú 東京 \"'", "<OFX> ENCODING:x", "<a.b>c</a.b>"}
	var names, memos []string
	for _, text := range texts {
		payer := n.open(text)
		payer.pay(shop.number, text, 1_00)
		names, memos = append(names, text), append(memos, fmt.Sprintf("%s, payment %d:1, account %s", text, payer.Device.Identity().Device, payer.number))
	}
	long := n.open("\uffff" + strings.Repeat("é", 30) + "&&&&")
	long.pay(shop.number, "", 1_00)
	names, memos = append(names, "\ufffd"+strings.Repeat("é", 30)+"&"), append(memos, "payment 8:1, account "+long.number.String())

	s := shop.ofx(client.Extract{})
	require.Len(t, s.Bookings, len(names))
	for i, b := range s.Bookings {
		require.Equal(t, []string{"1.00", names[i], memos[i]}, []string{b.TRNAMT, b.NAME, b.MEMO})
	}
	values := dump(t, shop.file(OFX, client.Extract{}))
	require.Equal(t, names, values("Name of payee"))
	require.Equal(t, memos, values("Extra transaction information"))
	require.Equal(t, "7.00", values("Ledger balance")[0])
}
