package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

func TestBadInputGetsANamedErrorAndChangesNothing(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "phone", "b", "c", "d", "e")
	shop := w.member("shop", "0", "till")
	other, err := local.Create(local.Spec{Dir: w.path("other")})
	w.check(err)
	defer other.Close()
	charter, err := os.ReadFile(w.CharterFile())
	w.check(err)
	w.write("forged.json", strings.Replace(string(charter), "Local committee", "Local commission", 1))
	w.write("cut.json", string(charter[:len(charter)/2]))
	w.write("mistyped.key", strings.Replace(w.read("farm.key"), "-", "-ZZ", 1))
	guessed, err := protocol.ParseAccount(farm)
	w.check(err)
	w.write("guessed.key", protocol.NewRecoveryKey(guessed).Text())
	mistyped := shop[:len(shop)-1] + string('0'+(shop[len(shop)-1]-'0'+1)%10)
	state := func() []any {
		return []any{w.balance("farm"), w.do("status --device phone").Remaining, w.read("farm.key")}
	}
	before := state()

	for _, c := range []struct{ code, line string }{
		{"bad_amount", "pay --device phone " + shop + " 0"},
		{"bad_amount", "pay --device phone " + shop + " 1.005"},
		{"bad_amount", "pay --device phone " + shop + " 1e3"},
		{"bad_amount", "pay --device phone " + shop + " 184467440737095516.16"},
		{"over_grant", "pay --device phone " + shop + " 100.01"},
		{"bad_account_number", "pay --device phone " + mistyped + " 1"},
		{"too_large", "pay --device phone " + shop + " 1 --ref " + strings.Repeat("x", 47)},
		{"bad_invoice", "pay --device phone payto://iban/DE75512108001245126199 1"},
		{"wrong_ledger", "pay --device phone payto://tallyline/" + shop + "?ledger=00000000 1"},
		{"no_device", "pay --device nowhere " + shop + " 1"},
		{"bad_receipt", "receive --device till hello"},
		{"newer_version", "receive --device till tally2:1234"},
		{"newer_version", "pay --device phone payto://tallyline/" + shop + "?req-deposit=1 1"},
		{"too_many_devices", "device add CHARTER --recovery farm.key --device sixth"},
		{"not_enrolled", "sync --device sixth"},
		{"device_exists", "device add CHARTER --recovery shop.key --device phone"},
		{"bad_recovery_key", "device add CHARTER --recovery mistyped.key --device new"},
		{"not_allowed", "device lost CHARTER --recovery guessed.key 1"},
		{"not_allowed", "balance --device till --account " + farm},
		{"not_allowed", "statement CHARTER --recovery guessed.key"},
		{"not_allowed", "account limit CHARTER --key other/steward.key --account " + farm + " 900"},
		{"bad_key_file", "account limit CHARTER --key farm.key --account " + farm + " 900"},
		{"unknown_account", "account limit STEWARD --account " + protocol.AccountID(9e6).String() + " 900"},
		{"file_exists", "account open STEWARD --name again --limit 1 --recovery farm.key"},
		{"too_large", "account open STEWARD --limit 1 --recovery new.key --name " + strings.Repeat("x", 65)},
		{"bad_signature", "balance --charter forged.json --recovery farm.key"},
		{"bad_charter", "balance --charter cut.json --recovery farm.key"},
		{"file_not_found", "balance --charter none.json --recovery farm.key"},
		{"usage", "pay --device phone " + shop},
		{"usage", "pay --device phone " + shop + " -1"},
		{"usage", "sync"},
		{"usage", "sync --device phone --want lots"},
		{"usage", "account suspend STEWARD"},
		{"usage", "account frobnicate"},
	} {
		w.refused(c.code, "%s", c.line)
	}
	w.equal("the account", state(), before)
	w.equal("the first payment's number", w.do("pay --device phone %s 1", shop).Seq, 1)
}

func TestDamagedLogIsAnErrorAndNeverAShorterLog(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s 1", farm)
	log := w.read("phone/log")
	w.write("phone/log", log[:len(log)-1])
	w.refused("corrupt_log", "pay --device phone %s 1", farm)
}

func TestKeysArePrivateToTheirUser(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "0", "phone")
	for _, path := range []string{w.path("farm.key"), w.path("phone/log"), w.StewardFile()} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
}

func TestMembersCommandLinksNoEngine(t *testing.T) {
	out, err := exec.Command("go", "version", "-m", testbin.Path(t, "tallyline")).Output()
	if modules := string(out); err != nil || !strings.Contains(modules, "cobra") || strings.Contains(modules, "cometbft") || strings.Contains(modules, "pebble") {
		t.Errorf("%v:\n%s", err, out)
	}
}

// With a full disk, `report --csv > file` must not leave a short file and say that all is well.
func TestAnAnswerInTextThatCannotBeWrittenIsAFailure(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "100")
	unwritable := fixture.Must(os.Open(os.DevNull))
	defer unwritable.Close()
	for _, line := range []string{
		"report STEWARD dormant --csv",
		"statement CHARTER --recovery shop.key",
		"account limit STEWARD --account " + shop + " 5",
		"--help",
	} {
		cmd := w.command(line)
		cmd.Stdout = unwritable
		w.equal("a failure of "+line, cmd.Run() != nil, true)
	}
}
