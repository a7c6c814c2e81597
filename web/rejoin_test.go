package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_AStoppedWalletTakesItsAccountsNewSheet(t *testing.T) {
	for name, numberTaken := range map[string]bool{"its old number": false, "another number": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &backedUp{live: ledgertest.New(t), backup: ledgertest.New(t), taken: true}
			sinceFounding := max(0, time.Since(fixture.Founded.Std()))
			c.live.Pass(sinceFounding)
			c.backup.Pass(sinceFounding)
			pat := c.open(t, protocol.Opening{Name: "Pat", Recovery: protocol.NewRecoveryKey(0).Public()}).Account
			openAna := func() protocol.RecoveryKey {
				key := protocol.NewRecoveryKey(0)
				key.Account = c.live.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ana", Limit: 400_00, Recovery: key.Public()}}}).Account
				return key
			}
			old := openAna()
			routes := http.NewServeMux()
			routes.Handle("/", plainSite(c.live.Founding))
			routes.Handle(wire.Path, c)
			site := httptest.NewServer(routes)
			t.Cleanup(site.Close)

			ana := &member{t: t, phone: browsertest.NewBrowser(t), committee: &browsertest.Committee{Origin: site.URL}}
			ana.reopen()
			ana.Press("I have a recovery sheet")
			ana.paste(old.Text())
			ana.Press("Start")
			ana.See("Ana", "Up to date")
			require.NotContains(t, ana.Text(), "Add this device again")
			ana.pay(pat, "2.00", "")
			ana.phone.Crash()

			c.mu.Lock()
			c.backup.Pass(c.live.Now().Sub(c.backup.Now()) + time.Minute)
			next := c.backup.Roster().Committee().Next()
			next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
			c.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
			c.backup.Pass(time.Second)
			c.live = c.backup
			sheet := openAna()
			if numberTaken {
				c.live.Order(protocol.Action{Kind: protocol.AddDevice, Account: pat, Key: protocol.PublicKeyOf(ledgertest.NewKey())})
			}
			c.mu.Unlock()

			ana.reopen()
			ana.Press("Add this device again")
			ana.inspectInBothLanguages("rejoin", "An invitation will not do", "Una invitación no sirve")
			ana.paste(old.Text())
			ana.See("use your latest recovery sheet")
			ana.Reload()
			ana.paste(sheet.Text())
			want := protocol.Amount(2_00)
			if numberTaken {
				ana.See("not with its old number")
				want = 0
			} else {
				ana.allConfirmed()
				require.NotContains(t, ana.Text(), "Add this device again")
				require.Positive(t, ana.remaining())
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			require.Equal(t, want, c.live.Account(pat).Balance)
		})
	}
}
