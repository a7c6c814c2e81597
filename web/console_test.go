package web_test

import (
	"crypto/ed25519"
	"encoding/csv"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// A workstation is a steward's computer, with the console open.
type workstation struct {
	*browsertest.Page
	computer *browsertest.Browser
	t        *testing.T
}

func newWorkstation(t *testing.T, c *browsertest.Committee) *workstation {
	t.Helper()
	d := &workstation{t: t, computer: browsertest.NewBrowser(t)}
	d.Page = d.computer.Open(c.Origin + "/console/")
	d.Resize(1280, 860)
	return d
}

func (d *workstation) signIn(keyFile string) *workstation {
	d.t.Helper()
	d.See("Choose your key file")
	d.Choose(keyFile)
	d.See("Signed in as")
	return d
}

// give chooses a file that holds text.
func (d *workstation) give(text string) {
	d.t.Helper()
	path := filepath.Join(d.t.TempDir(), "given")
	require.NoError(d.t, os.WriteFile(path, []byte(text), 0o600))
	d.Choose(path)
}

// giveMembers chooses a list, and states its figures when the console asks for them.
func (d *workstation) giveMembers(text, members, total string) {
	d.t.Helper()
	d.Eval(`() => document.querySelector("[name=members]")?.closest(".card").remove()`) // which asked about an earlier file
	d.give(text)
	d.Type("Number of members", members)
	if total != "" {
		d.Type("Total of the limits", total)
	}
	d.Press("Check the file")
}

func (d *workstation) save(button string) string {
	d.t.Helper()
	return d.computer.Download(func() { d.Press(button) })
}

// carryOut signs and submits the order on the screen, which must say what.
func (d *workstation) carryOut(what string) {
	d.t.Helper()
	d.See(what, "Needs your signature")
	d.Press("Sign and submit")
	d.See("Carried out")
}

func stewardKeyFile(t *testing.T) (string, ed25519.PrivateKey) {
	_, key, _ := ed25519.GenerateKey(nil)
	path := filepath.Join(t.TempDir(), "steward.key")
	require.NoError(t, keyfile.Write(path, keyfile.Steward, key))
	return path, key
}

func TestAStewardInvitesAMemberWhoJoinsAndThenChangesTheAccount(t *testing.T) {
	c := up(t)
	d := newWorkstation(t, c)
	stranger, _ := stewardKeyFile(t)
	d.Choose(stranger)
	d.See("not one of this ledger's stewards")
	d.Inspect("console-door")
	d.signIn(c.StewardFile())

	d.Press("Members", "Invite a member")
	d.Type("Member's name", "Ada Thorne")
	d.Type("Credit limit", "four hundred")
	d.Press("Review the order")
	d.See("Write the amount like")
	d.Inspect("console-invite")
	d.Type("Credit limit", "400")
	d.Press("Review the order")
	d.carryOut(`Open an account for "Ada Thorne", with a credit limit of 400.00`)
	d.See("hand it over privately")
	d.Inspect("console-invitation")

	link := d.Eval(`() => document.getElementById("invitation").innerText`)
	wallet := browsertest.NewBrowser(t).Open(link)
	wallet.Press("Start")
	wallet.See("Keep your recovery sheet")
	if devices := c.Account(1).Devices; len(devices) != 1 {
		t.Errorf("the invited member has the devices %v", devices)
	}

	d.Press("See the account")
	d.Type("New credit limit", "650.50")
	d.Press("Set the limit")
	d.carryOut("Set the limit of Ada Thorne (10000119) to 650.50")
	c.AddDevice(1, "Tablet", 10_00)
	d.Press("See the account", "Make main")
	d.carryOut("Make device 2 the main device of Ada Thorne")
	d.Press("See the account", "Suspend")
	d.carryOut("Suspend Ada Thorne")
	d.Press("See the account", "Report lost")
	d.carryOut("Take device 1 of Ada Thorne (10000119) out of use")
	d.Press("See the account", "Invite again")
	d.carryOut("Invite Ada Thorne")
	key, err := protocol.ParseRecoveryKey(d.Eval(`() => document.getElementById("invitation").innerText.split("/").at(-1)`))
	require.NoError(t, err)
	if a := c.Account(key.Account); a.Limit != 650_50 || !a.Suspended || !a.Devices[0].Lost || !a.Devices[1].Main || a.Recovery != key.Public() {
		t.Errorf("the account is %+v", a)
	}
}

func TestLong_AStewardGivesOrdersToALedgerThatIsAYearAhead(t *testing.T) {
	t.Parallel()
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) {
		charter.Founded = protocol.TimeOf(time.Now().AddDate(1, 0, 0))
	}, "--no-demo")
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Members", "Invite a member")
	d.Type("Member's name", "Ada Thorne")
	d.Type("Credit limit", "400")
	d.Press("Review the order")
	d.carryOut(`Open an account for "Ada Thorne"`)
	d.Press("See the account", "Suspend")
	d.carryOut("Suspend Ada Thorne")
}

func TestLong_TwoOfThreeStewardsImportMembersOnce(t *testing.T) {
	t.Parallel()
	benFile, ben := stewardKeyFile(t)
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) {
		charter.Name, charter.Stewards[0].Name, charter.Threshold = "Ferrowmere Exchange", "Ada", 2
		charter.Stewards = append(charter.Stewards, protocol.Steward{Name: "Ben", Key: protocol.PublicKeyOf(ben)}, protocol.Steward{Name: "Cy", Key: protocol.PublicKey{1}})
		charter.Sign(ben)
	}, "--no-demo")
	members := "name,limit\n"
	for i := range 450 {
		members += fmt.Sprintf("Member %d,%d\n", i, 100+i)
	}

	first := newWorkstation(t, c).signIn(c.StewardFile())
	first.Press("Members", "Import members")
	first.give(members + "Mill,lots\n")
	first.See("line 452")
	first.Inspect("console-import")
	first.giveMembers(members, "450", "")
	first.See("Open 450 accounts, with credit limits of 146,025.00 in all")
	first.Press("Sign and propose")
	first.See("It lacks 1 signature")
	first.Inspect("console-order")
	require.NotRegexp(t, `[0-9a-f]{64}`, first.Text())
	first.Eval(`() => document.querySelector("summary").click()`)
	require.Regexp(t, `Member 449\s+[0-9a-f]{64}`, first.Text())
	file := first.save("Save the order file")
	c.KillNode(3)

	second := newWorkstation(t, c).signIn(benFile)
	second.Press("1 order not yet carried out")
	second.See("Proposed by Ada", "Needs your signature")
	second.give(strings.Replace(file, `"limit":10000`, `"limit":90000`, 1))
	second.See("was changed after it was signed")
	second.Press("Open 450 accounts", "Approve")
	second.See("Carried out")
	if text := second.Text(); strings.Contains(text, "invitations") {
		t.Errorf("a steward who only signed is offered the members' keys:\n%s", text)
	}
	first.See("Carried out") // with nothing pressed

	second.Press("Advances")
	second.Type("New limit", "1000")
	second.Press("Review the order", "Sign and propose", "Withdraw my signature")
	second.See("Withdrawn")

	first.Reload() // the invitations must outlive the page, and the key must not
	first.signIn(c.StewardFile())
	rows, err := csv.NewReader(strings.NewReader(first.save("Save the invitations"))).ReadAll()
	require.NoError(t, err)
	key, err := protocol.ParseRecoveryKey(strings.TrimPrefix(rows[450][3], c.Origin+"/#invited/"))
	require.NoError(t, err)
	if a := c.Account(key.Account); a.Name != "Member 449" || a.Recovery != key.Public() {
		t.Errorf("the last invitation is to %+v", a)
	}

	first.Press("Members", "Import members")
	first.giveMembers(members, "450", "")
	first.See("Carried out")
	first.Press("Overview")
	first.See("Members\n450\n")
	first.Press("Members", "Show more")
	first.See("Member 99\t")
	first.Type("Name or account number", "member 44")
	first.Press("Find")
	first.See("Member 44\t", "Member 449\t")
	first.Type("Name or account number", rows[300][1])
	first.Press("Find")
	first.See("Member 299\t")
}

func TestLong_StewardsSignAnOrderByPassingItsFile(t *testing.T) {
	t.Parallel()
	_, ben := stewardKeyFile(t)
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) {
		charter.Threshold = 2
		charter.Stewards = append(charter.Stewards, protocol.Steward{Name: "Ben", Key: protocol.PublicKeyOf(ben)})
		charter.Sign(ben)
	}, "--no-demo")
	// The first signature was made offline, so the inbox knows nothing of the order.
	orders := steward.Draft(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Mill", Limit: 1_00}}}, time.Now())
	orders[0].Sign(c.Roster.Ledger, ben)
	file, err := orders.Encode()
	require.NoError(t, err)

	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Orders")
	d.See("There are no orders")
	d.give(string(file))
	d.See("1 of 2 signatures")
	d.Reload() // the order must outlive the page, and the key must not
	d.signIn(c.StewardFile())
	d.carryOut(`Open an account for "Mill"`)
	d.Press("Overview")
	d.See("Members\n1\n")
}

func TestLong_TheConsoleShowsAPartThatIsDoneAndRevivesAWithdrawnProposal(t *testing.T) {
	t.Parallel()
	benFile, ben := stewardKeyFile(t)
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) {
		charter.Threshold = 2
		charter.Stewards = append(charter.Stewards, protocol.Steward{Name: "Ben", Key: protocol.PublicKeyOf(ben)}, protocol.Steward{Name: "Cy", Key: protocol.PublicKey{1}})
		charter.Sign(ben)
	}, "--no-demo")
	open := protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Mill", Limit: 1_00}}}
	orders := append(steward.Draft(open, time.Now()), steward.Draft(open, time.Now())...)
	whole, err := orders.Encode()
	require.NoError(t, err)
	part, err := orders[:1].Encode()
	require.NoError(t, err)
	first, second := newWorkstation(t, c).signIn(c.StewardFile()), newWorkstation(t, c).signIn(benFile)
	for d, file := range map[*workstation][]byte{first: whole, second: part} {
		d.Press("Orders")
		d.See("Every steward sees the same proposals")
		d.give(string(file))
		d.See("Needs your signature")
	}
	first.Press("Sign and propose")
	first.See("It lacks 1 signature")
	second.Press("Sign and propose")
	second.See("Carried out")
	first.See("Part of it has been carried out: 1 of its 2 orders")
	first.Press("Withdraw my signature")
	first.See("Withdrawn")
	second.Press("Orders", "Open 2 accounts", "Approve")
	second.See("Waiting for others", "Withdraw my signature")
}

func TestLong_AClerkInvitesMembersInTheConsoleUntilDismissed(t *testing.T) {
	c := up(t)
	clerkFile, key := stewardKeyFile(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Bylaws")
	d.See("There is no clerk")
	d.Eval(`() => { document.querySelector("input[name=card]").remove(); }`) // give fills in the first chooser
	d.give(fmt.Sprintf(`{"name": "Kit", "key": "%s"}`, protocol.PublicKeyOf(key)))
	d.Type("Accounts that the clerk may open", "2")
	d.Type("Highest credit limit", "300")
	d.Press("Review the appointment")
	d.carryOut("Let the clerk “Kit” alone open up to 2 accounts, with credit limits of up to 300.00 each")

	clerk := newWorkstation(t, c).signIn(clerkFile)
	clerk.Type("Member's name", "Ada Thorne")
	clerk.Type("Credit limit", "400")
	clerk.Press("Review the order")
	clerk.See("up to 300.00, and")
	clerk.Inspect("console-clerk")
	clerk.Type("Credit limit", "300")
	clerk.Press("Review the order")
	clerk.carryOut(`Open an account for "Ada Thorne"`)
	clerk.See("hand it over privately")

	d.Press("Bylaws")
	d.See("Kit may still open 1 account,")
	d.Press("Dismiss the clerk")
	d.carryOut("Dismiss the clerk")
	clerk.Press("Members")
	clerk.Type("Member's name", "Jory Quill")
	clerk.Type("Credit limit", "1")
	clerk.Press("Review the order")
	clerk.See("may no longer do that")
}

func TestLong_TheConsoleRefusesAnOrderThatIsSlippedInWithAnother(t *testing.T) {
	c := up(t)
	open := protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Mill", Limit: 1_00}}}
	slipped := protocol.Action{Kind: protocol.ChangeCommittee, Committee: &protocol.Committee{Epoch: 1, Bylaws: c.Roster.Charter.Bylaws, Nodes: c.Roster.Charter.Nodes[:4]}}
	file, err := append(steward.Draft(open, time.Now()), steward.Draft(slipped, time.Now())...).Encode()
	require.NoError(t, err)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Orders")
	d.See("There are no orders")
	d.give(string(file))
	d.See("in a file of its own")
	file, err = steward.Draft(slipped, time.Now()).Encode()
	require.NoError(t, err)
	d.give(string(file))
	d.See("Hand over to a new committee of 4 nodes", c.Roster.Charter.Nodes[3].Key.String())
	d.Inspect("console-committee")
	d.Press("Orders")
	d.See("Draft in this browser")
	d.Inspect("console-orders")
	d.Press("Hand over", "Remove from this browser")
	d.See("There are no orders")
}

func TestLong_TheConsoleShowsHoldsAdvancesAndProofsOfCheating(t *testing.T) {
	c := up(t, "--grant-lifetime", "6s")
	ada, mill := c.OpenAccount("Ada Thorne", 400_00).Account, c.OpenAccount("Ferrowmere Mill", 0).Account
	c.AddDevice(ada, "Old phone", 400_00)
	fork(t, c, c.OpenAccount("Jory Quill", 100_00).Account, ada, mill)

	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("How much may the cooperative lend?")
	d.See("At zero the cooperative risks nothing")
	d.Type("New limit", "1000")
	d.Press("Review the order")
	d.carryOut("Set the lending limit of the cooperative's account to 1,000.00")
	for a := c.Account(ada); !a.Devices[0].Held || a.Devices[0].Claimable >= a.Time; a = c.Account(ada) {
		time.Sleep(200 * time.Millisecond)
	}
	phone := c.AddDevice(ada, "New phone", 400_00)
	_, err := c.Client.Sync(t.Context(), phone, 400_00)
	require.NoError(t, err)

	d.Press("Advances")
	d.See("Advanced\n200.00", "20% of the lending limit", "Ada Thorne")
	d.Inspect("console-reserve")
	d.Press("Ada Thorne")
	d.See("Old phone", "Held since", "Advance\t")
	d.Inspect("console-member")
	d.Press("Members")
	d.See("Barred device")
	d.Inspect("console-members")
	d.Press("Overview")
	d.See("All balances sum to 0.00", "1 device barred", "7 of 7 nodes")
	d.Inspect("console-overview")
	d.Press("1 device barred")
	d.See("Jory Quill", "Signed two different entries with one number")
	d.Inspect("console-cheating")
	d.Press("See the proof")
	d.See("Pay Ada Thorne (10000119) \nDiffers", "Pay Ferrowmere Mill (10000216) \nDiffers")
	d.Inspect("console-proof")
	d.Resize(390, 844)
	d.Press("Members", "Ada Thorne")
	d.See("Old phone")
	d.Inspect("console-narrow")
}

// fork has a device of account, and its clone, pay two payees with one number.
func fork(t *testing.T, c *browsertest.Committee, account protocol.AccountID, payees ...protocol.AccountID) {
	_, key, _ := ed25519.GenerateKey(nil)
	storage, config := new(device.Memory), device.Config{Roster: c.Roster, Light: true}
	original, err := device.Create(storage, config, device.Identity{Key: key})
	require.NoError(t, err)
	require.NoError(t, c.Client.Enrol(t.Context(), original, account, client.NewDevice{Name: "Tablet"}, c.Steward))
	c.Sync(original)
	var offers []device.Offer
	for _, payee := range payees {
		clone, err := device.Open(storage.Clone(), config)
		require.NoError(t, err)
		_, err = clone.Pay(device.Bill{To: payee, Amount: 35_00})
		require.NoError(t, err)
		offer, err := clone.Report()
		require.NoError(t, err)
		offers = append(offers, offer)
	}
	for _, offer := range offers {
		_, err := c.Client.Submit(t.Context(), offer.Command)
		require.NoError(t, err)
	}
}

func TestLong_TheConsoleChartsSyncsAndTellsOfNodesThatLieOrVanish(t *testing.T) {
	c := up(t)
	phone := c.AddDevice(c.OpenAccount("Ada Thorne", 400_00).Account, "Phone", 100_00)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Nodes")
	d.See("7 of 7 nodes are working", "Now 0, at most 0")
	for range 10 {
		c.Sync(phone)
	}
	d.Until("a bar", `() => [...document.querySelectorAll(".bars > *")].some((bar) => bar.offsetHeight > 30)`)

	nodes := c.Roster.Charter.Nodes
	d.computer.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
		switch "http://" + r.Host {
		case nodes[2].Web:
			return wire.Reply{Result: make([]byte, 3), Health: []byte(`{"state": "ready", "voting": true}`)}.Encode()
		case nodes[5].Web:
			return nil
		}
		return body
	})
	d.See("5 of 7 nodes are working", "If one more stops", "False answer", "No answer")
	d.Inspect("console-nodes")
	d.Press("Overview")
	d.See("All balances sum to 0.00", "Members\n1\n")
}

func TestLong_TheConsoleSaysThatNodesHaveStoppedOnProofOfALoss(t *testing.T) {
	c := up(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Nodes")
	say := func(state string, nodes int) {
		d.computer.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
			if slices.ContainsFunc(c.Roster.Charter.Nodes[:nodes], func(n protocol.Node) bool { return n.Web == "http://"+r.Host }) {
				return wire.Reply{Health: []byte(`{"state": "` + state + `"}`)}.Encode()
			}
			return body
		})
	}
	say("rolled_back", 2) // they may be lying
	d.See("5 of 7 nodes are working", "If one more stops", "Stopped: blocks were lost")
	say("no_quorum", 3) // they may lack only links, and still sign for the others
	d.See("4 of 7 nodes are working", "Syncs may be waiting")
	say("rolled_back", 7)
	d.See("0 of 7 nodes are working", "only once the stewards order a recovery")
	d.Inspect("console-rolled-back")
	say("recovering", 7)
	d.See("Recovering", "sign an order to recover")
}

func TestLong_StewardsChangeTheBylawsInTheConsole(t *testing.T) {
	c := up(t)
	daraFile, dara := stewardKeyFile(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Nodes")
	d.See("Build", "Supports rules")
	d.Press("Bylaws")
	d.See(fmt.Sprintf("Version %d of the rules", protocol.NewestRules))
	d.Inspect("console-bylaws")
	d.Press("Replace the secret")
	d.carryOut("Have receipts opened by the secret")
	d.Press("Bylaws")
	d.Type("Days that a device can pay with no signal", "21")
	d.Press("Review the new periods")
	d.carryOut("Let a device pay for 21 days after each top-up (change number 2)")
	d.Press("Bylaws")
	d.Type("New version", "99")
	d.Press("Review the upgrade", "Sign and submit")
	d.See("does not support those rules")

	d.Press("Bylaws")
	d.See("Steward who leaves")
	d.give(fmt.Sprintf(`{"name": "Dara", "key": "%s"}`, protocol.PublicKeyOf(dara)))
	d.Eval(`() => { document.querySelector("select").value = "steward"; }`)
	d.Press("Review the change of stewards")
	d.See(`Remove the steward "steward"`, `make "Dara" a steward`, "Dara (new)")
	d.Press("Sign and propose")
	d.See("to countersign")
	orders, err := steward.ParseOrders(c.Roster.Ledger, []byte(d.save("Save the order file")))
	require.NoError(t, err)
	orders.Sign(c.Roster.Ledger, dara)
	signed, err := orders.Encode()
	require.NoError(t, err)
	d.give(string(signed))
	d.Press("Submit")
	d.See("Carried out")

	d.Reload()
	d.See("Choose your key file")
	d.Choose(c.StewardFile())
	d.See("not one of this ledger's stewards'")
	d.signIn(daraFile).See("Signed in as Dara")
}
