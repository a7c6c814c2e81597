package ledger_test

import (
	"cmp"
	"crypto/ed25519"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// -update saves writing the answers by hand. It is off since the test would then accept any answer. Turn it on after
// a deliberate change of a rule, and read the difference (journal/frozen-data.md).
var update = flag.Bool("update", false, "rewrite what follows each => in testdata/*.txt")

// TestTranscripts plays the scenarios in testdata. Its README explains them.
func TestTranscripts(t *testing.T) {
	for _, path := range fixture.Must(filepath.Glob("testdata/*.txt")) {
		lines := readLines(path)
		var shared []int // a scenario's steps before its first case
		for i, line := range lines {
			title, steps := strings.TrimLeft(line, "=- "), stepsAfter(lines, i)
			if strings.HasPrefix(line, "== ") {
				shared = steps
			} else if strings.HasPrefix(line, "-- ") {
				steps = slices.Concat(shared, steps)
			} else {
				continue
			}
			t.Run(title, func(t *testing.T) { playSteps(t, path, lines, steps) })
		}
		if *update {
			equal(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o644), nil)
		}
	}
}

func readLines(path string) []string {
	return strings.Split(string(fixture.Must(os.ReadFile(path))), "\n")
}

// stepsAfter returns the places of the steps between one heading and the next.
func stepsAfter(lines []string, heading int) (steps []int) {
	for i := heading + 1; i < len(lines) && !strings.HasPrefix(lines[i], "== ") && !strings.HasPrefix(lines[i], "-- "); i++ {
		if lines[i] != "" && lines[i][0] != '#' {
			steps = append(steps, i)
		}
	}
	return steps
}

func playSteps(t *testing.T, path string, lines []string, steps []int) {
	s := &stage{world: newWorld(t), accounts: map[string]*household{"reserve": {}, "nobody": {id: 99}}, phones: map[string]*phone{}, drafts: map[string][]byte{}}
	for _, i := range steps {
		step, _, _ := strings.Cut(lines[i], "=>")
		got := strings.TrimSpace(step)
		if outcome := s.play(step); outcome != "" {
			got = fmt.Sprintf("%-36s => %s", got, outcome)
		}
		if *update {
			lines[i] = got
		} else if got != lines[i] {
			t.Fatalf("%s:%d:\nwant %s\n got %s", path, i+1, lines[i], got)
		}
	}
}

// A stage is a world in which everything has a name.
type stage struct {
	*world
	accounts map[string]*household
	phones   map[string]*phone
	drafts   map[string][]byte // commands that are signed, to be sent later or again
}

// A stepText is a verb, its words, and options written as key=value.
type stepText struct {
	verb    string
	words   []string
	options map[string]string
}

func parseStep(text string) stepText {
	s := stepText{options: map[string]string{}}
	for field := range strings.FieldsSeq(text) {
		if key, value, isOption := strings.Cut(field, "="); isOption {
			s.options[key] = value
		} else {
			s.words = append(s.words, field)
		}
	}
	s.verb, s.words = s.words[0], append(s.words[1:], "", "", "")
	return s
}

func number(text string) p.Amount {
	return p.Amount(fixture.Must(strconv.ParseFloat(cmp.Or(text, "0"), 64)))
}

// period reads a sum such as 14d-1ms.
func period(text string) (sum p.Period) {
	for term := range strings.SplitSeq(strings.ReplaceAll(text, "-", "+-"), "+") {
		if days, ok := strings.CutSuffix(term, "d"); ok {
			sum += p.Period(number(days)) * day
		} else {
			sum += p.PeriodOf(fixture.Must(time.ParseDuration(term)))
		}
	}
	return sum
}

// play carries out a step, and returns the ledger's answer and all that has changed in the accounts.
func (s *stage) play(text string) string {
	before, step := s.facts(), parseStep(text)
	told := []string{s.do(step)}
	after := s.facts()
	for _, name := range slices.Sorted(maps.Keys(after)) {
		changed := slices.DeleteFunc(after[name], func(fact string) bool {
			return slices.Contains(before[name], fact) || before[name] == nil && fact != "main true"
		})
		if len(changed) > 0 {
			told = append(told, name+": "+strings.Join(changed, ", "))
		}
	}
	if step.verb == "given" || step.verb == "open" {
		return ""
	}
	return strings.TrimPrefix(strings.Join(told, "; "), "; ")
}

func (s *stage) facts() map[string][]string {
	facts := map[string][]string{}
	for name, h := range s.accounts {
		v, err := s.Account(s.Height(), h.id)
		if err != nil {
			continue
		}
		facts[name] = describe("balance", v.Balance, "limit", v.Limit, "free", v.Free, "held", v.Held, "advanced", v.Advanced, "dues", v.DuesOwed, "closed", v.Closed)
		for _, d := range v.Devices {
			facts[d.Name] = describe("escrow", d.Escrow, "want", d.Want, "given back", d.GivenBack, "owes", d.Owed, "main", d.Main, "lost", d.Lost, "barred", d.Barred)
		}
	}
	return facts
}

func describe(pairs ...any) (facts []string) {
	for pair := range slices.Chunk(pairs, 2) {
		if amount, ok := pair[1].(p.Amount); ok {
			pair[1] = int64(amount)
		}
		facts = append(facts, fmt.Sprint(pair[0], " ", pair[1]))
	}
	return facts
}

func (s *stage) do(step stepText) (answer string) {
	first, d := step.words[0], s.phones[step.words[0]]
	switch step.verb {
	case "given":
		lines := readLines("testdata/given.txt")
		heading := slices.Index(lines, "== "+first)
		equal(s, heading >= 0, true)
		for _, i := range stepsAfter(lines, heading) {
			text, _, _ := strings.Cut(lines[i], "=>")
			s.do(parseStep(text))
		}
	case "open":
		s.openAccount(first, number(step.words[1]), strings.Fields(strings.Join(step.words[2:], " ")), step.options["invitation"])
	case "wait":
		s.wait(period(first) - 1)
	case "jump":
		s.now = s.now.Add(period(first))
	case "restart":
		s.restart()
	case "copy":
		s.phones[step.words[1]] = d.backup()
	case "pay":
		for range cmp.Or(number(step.options["times"]), 1) {
			d.pay(s.accounts[step.words[1]], number(step.words[2]))
		}
	case "refund":
		d.Add(p.Entry{To: s.accounts[step.words[1]].id, Amount: number(step.words[2]), Refund: p.SpendID{Device: 1, Seq: 1}})
	case "surrender":
		d.surrender()
	case "demand":
		d.demand = p.Demand{Need: number(step.options["need"]), AsMain: uint32(number(step.options["main"])), AsOther: uint32(number(step.options["other"]))}
		d.peak = number(step.options["peak"])
	case "carry":
		return fmt.Sprint("allowance ", int64(d.carries(number(step.words[1]))))
	case "even-out":
		for _, d := range slices.Repeat(s.accounts[first].phones, 3) {
			d.carries(0)
		}
	case "draft":
		s.drafts[first] = s.command(parseStep(strings.Join(step.words[1:], " ")))
	default:
		return s.send(s.command(step), d)
	}
	return ""
}

// command returns the signed command that a step sends.
func (s *stage) command(step stepText) []byte {
	d, amount := s.phones[step.words[0]], step.words[1]
	switch step.verb {
	case "send":
		return s.drafts[step.words[0]]
	case "sync":
		return d.request(number(amount))
	case "fetch":
		d.requests++
		return d.Sync(d.grant.Tip+1, d.Last(), p.Request{Number: d.requests, Demand: d.demand, Fetch: number(amount)})
	case "report":
		return d.Sync(d.grant.Tip+1, d.Last(), p.Request{})
	case "release":
		return d.releasing(uint64(number(amount)), number(step.words[2]))
	case "hand-in":
		return d.HandIn(0, uint64(number(amount)))
	case "rubbish":
		return d.rubbish()
	}
	var keys []ed25519.PrivateKey
	for name := range strings.FieldsFuncSeq(step.options["by"], func(r rune) bool { return r == ',' }) {
		keys = append(keys, fixture.Key(name))
	}
	return coop.OrderAfter(s.Point(), s.action(step), s.now+1000, keys...)
}

// action reads an order: its kind, an account, and perhaps an amount.
func (s *stage) action(step stepText) p.Action {
	o := step.options
	a := p.Action{
		Kind: p.ActionKind(step.verb), Account: s.accounts[step.words[0]].id, Amount: number(step.words[1]),
		Key: fixture.Public(o["key"]), Name: o["key"], Recovery: fixture.Public(o["recovery"]), ReceiveOnly: o["receive-only"] != "",
	}
	if d := s.phones[o["device"]]; d != nil {
		a.Device = d.Device
	}
	a.To, a.Levy = s.accounts[cmp.Or(o["to"], "nobody")].id, p.Levy{Monthly: a.Amount, Share: p.BasisPoints(number(o["share"]))}
	a.Spend, a.Displaced = p.SpendID{Device: a.Device, Seq: uint64(number(o["seq"]))}, o["displaced"] != ""
	a.First = a.Spend.Seq
	if d := s.phones[o["sale"]]; d != nil {
		sale := d.Payment(0, a.Spend.Seq)
		if a.Sale = sale.Entry.ShortHash(); o["unsigned"] == "" {
			a.Proof = sale.Proof()
		}
	} else if o["sale"] == "made-up" {
		a.Sale = p.ShortHash{1}
	}
	for name := range strings.FieldsFuncSeq(o["replaces"], func(r rune) bool { return r == ',' }) {
		a.Replaces = append(a.Replaces, s.phones[name].Device)
	}
	return a
}

// send applies a command. If a phone sent it, the phone learns its standing.
func (s *stage) send(command []byte, from *phone) string {
	result, order := s.apply(command), verify(s, [][]byte{command})[0].Order
	answer := string(cmp.Or(result.Code, "ok"))
	if len(s.last.Block.Commands) == 0 {
		answer += " (not archived)"
	}
	if standing := result.Standing; standing != nil {
		if from != nil {
			from.grant = *standing
		}
		answer += fmt.Sprintf(", tip %d, allowance %d", standing.Tip, standing.Allowance)
		if standing.Keep != standing.Allowance {
			answer += fmt.Sprintf(", keep %d", standing.Keep)
		}
	}
	if order != nil && result.Device != 0 {
		s.enrolled(order.Action.Name, result.Device)
		answer += fmt.Sprint(", device ", result.Device)
		equal(s, result.Account, order.Action.Account)
	}
	return answer
}

func (s *stage) enrolled(name string, id p.DeviceID) *phone {
	s.phones[name] = &phone{Log: &fixture.Log{Coop: coop, Device: id, Key: fixture.Key(name)}, w: s.world, demand: usualDemand}
	return s.phones[name]
}

// openAccount gives the recovery key the account's name, and each device's key the device's.
func (s *stage) openAccount(name string, limit p.Amount, devices []string, invitation string) {
	opening := p.Opening{Name: name, Limit: limit, Recovery: fixture.Public(cmp.Or(invitation, name)), Invited: invitation != ""}
	for _, device := range devices {
		opening.Devices = append(opening.Devices, p.Enrolment{Key: fixture.Public(device), Name: device})
	}
	result := s.order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{opening}})
	equal(s, result.Code, p.OK)
	s.accounts[name] = &household{id: result.Account}
	for i, device := range devices {
		s.accounts[name].phones = append(s.accounts[name].phones, s.enrolled(device, result.Device+p.DeviceID(i)))
	}
}
