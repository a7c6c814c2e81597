package folder

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A market is a payer, whose storage is under test, and a shop that it pays.
type market struct {
	*ledgertest.Committee
	config  device.Config
	account protocol.AccountID
	shop    protocol.AccountID
}

func newMarket(t testing.TB, storage device.Home) (*market, *device.Device) {
	m, key := &market{Committee: ledgertest.New(t)}, ledgertest.NewKey()
	m.config = device.Config{Roster: m.Founding, Light: true}
	account, id := m.Open(1e6, key)
	m.account = account
	m.shop, _ = m.Open(0)
	d := fixture.Must(device.Create(storage, m.config, device.Identity{Key: key, Account: account, Device: id}))
	fixture.Must(0, m.sync(d))
	return m, d
}

func (m *market) sync(d *device.Device) error {
	offer, err := d.Ask(0)
	for ; err == nil; offer, err = d.Ask(0) {
		if _, err = d.Adopt(m.Confirm(offer.Command)); !offer.More {
			break
		}
	}
	return err
}

// trade pays 1 at a time, syncs and surrenders, until a write fails. Every
// receipt is handed in at once, so that a forgotten spend would become a fork.
func (m *market) trade(d *device.Device) (saved protocol.Amount, err error) {
	for _, step := range "ppsppSspsps" {
		switch step {
		case 's':
			err = m.sync(d)
		case 'S':
			err = d.Surrender()
		case 'p':
			var paid device.Paid
			if paid, err = d.Pay(device.Bill{To: m.shop, Amount: 1}); err == nil {
				saved++
				m.Confirm(protocol.Command{HandIn: &fixture.Must(device.ParseReceipt(paid.Receipt)).Payment}.Encode(m.Founding.Ledger))
			}
		}
		if err != nil {
			break
		}
	}
	return saved, err
}

func TestAPowerCutAtAnyWriteNeverForksTheLogOrLosesASavedSpend(t *testing.T) {
	for changes, finished := 0, false; !finished; changes++ {
		for seed := range uint64(3) {
			disk := newFakeDisk()
			m, d := newMarket(t, disk.open())
			disk.changesLeft = changes
			saved, err := m.trade(d)
			finished = err == nil
			disk.cutPower(rand.New(rand.NewPCG(seed, uint64(changes))))

			d = fixture.Must(device.Open(disk.open(), m.config))
			fixture.Must(0, m.sync(d))
			fixture.Must(d.Spend(device.Bill{To: m.shop, Amount: 1000}))
			fixture.Must(0, m.sync(d))
			// The payment that was cut off may have been saved or not.
			got, barred := m.Account(m.shop).Balance-1000, m.Account(m.account).Devices[0].Barred
			if got != saved && got != saved+1 || barred != protocol.OK {
				t.Fatalf("cut at change %d, seed %d: %d saved, %d confirmed, barred %q", changes, seed, saved, got, barred)
			}
		}
	}
}

const payerEnv = "TALLYLINE_TEST_PAYER"

// TestMain lets the test binary act as another process on a device's folder,
// which pays until it is killed and prints each sequence number.
func TestMain(m *testing.M) {
	dir := os.Getenv(payerEnv)
	if dir == "" {
		os.Exit(m.Run())
	}
	roster := fixture.Must(protocol.ParseCharter(fixture.Must(os.ReadFile(filepath.Join(dir, "charter.json")))))
	d := fixture.Must(device.Open(Open(dir), device.Config{Roster: roster, Light: true}))
	for {
		fmt.Println(fixture.Must(d.Spend(device.Bill{To: 2, Amount: 1})).Seq)
	}
}

// payInAnotherProcess kills the process once it has paid n times, and returns
// all the sequence numbers that it printed.
func payInAnotherProcess(dir string, n int) (seqs []string) {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), payerEnv+"="+dir), os.Stderr
	lines := bufio.NewScanner(fixture.Must(cmd.StdoutPipe()))
	fixture.Must(0, cmd.Start())
	for lines.Scan() {
		if seqs = append(seqs, lines.Text()); len(seqs) == n {
			fixture.Must(0, cmd.Process.Kill())
		}
	}
	_ = cmd.Wait() // it was killed
	return seqs
}

func TestProcessesThatShareAFolderAndAreKilledNeverForkTheLog(t *testing.T) {
	const processes, each = 4, 50
	dir := t.TempDir()
	m, d := newMarket(t, Open(dir))
	fixture.Must(0, os.WriteFile(filepath.Join(dir, "charter.json"), fixture.Must(json.Marshal(m.Founding.Charter)), 0o600))

	printed := make([][]string, processes)
	var payers sync.WaitGroup
	for i := range printed {
		payers.Go(func() { printed[i] = payInAnotherProcess(dir, each) })
	}
	done := make(chan struct{})
	go func() { payers.Wait(); close(done) }()
	for running := true; running; {
		select {
		case <-done:
			running = false
		default:
		}
		fixture.Must(0, m.sync(d)) // which also compacts, under the others' feet
	}

	seen := map[string]bool{}
	for _, seqs := range printed {
		for _, seq := range seqs {
			if seen[seq] {
				t.Fatalf("two spends are numbered %s", seq)
			}
			seen[seq] = true
		}
	}
	if got := int(m.Account(m.shop).Balance); len(seen) < processes*each || got < len(seen) || got > len(seen)+processes {
		t.Fatalf("%d spends were saved, and %d confirmed", len(seen), got)
	}
}
