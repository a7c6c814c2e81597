package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// An access says whose keys a command takes, and so which flags it has.
type access uint8

const (
	byDevice     access = 1 << iota // --device
	byRecovery                      // --charter --recovery
	byStewards                      // --charter --key
	byNewcomers                     // --key may be a new steward's, and the command checks the keys itself
	byClerk                         // --key may be the clerk's
	onAccount                       // --account, unless the key says which
	notEnrolled                     // the device need not be on an account yet
	byBookkeeper                    // --charter --bookkeeper

	byMember = byDevice | byRecovery
)

const defaultTimeout = 30 * time.Second

// A session is one command's connection to the committee, with the keys that it acts with.
type session struct {
	*client.Client
	// ctx ends when the committee has left one step unanswered for the timeout.
	ctx      context.Context
	watchdog *time.Timer
	flags    *accessFlags

	keys    []ed25519.PrivateKey
	account protocol.AccountID
	clerk   *protocol.Clerk // nil unless --key is the clerk's
	device  *device.Device  // nil without --device

	sent     bool   // an order may have reached a node
	finished string // a file to remove once the answer has been printed
}

type accessFlags struct {
	access
	device, charter, recovery, account string
	bookkeeper                         string
	stewards                           []string
	draft                              string // see draftable
	propose                            bool   // see proposable
	again                              bool   // see changeSecretCommand
	timeout                            cli.Duration
}

type sessionAction func(s *session, args []string) (cli.Result, error)

// online makes a command that talks to the committee.
func online(cmd *cobra.Command, who access, run sessionAction) *cobra.Command {
	flags := &accessFlags{access: who, timeout: cli.Duration(defaultTimeout)}
	flags.register(cmd)
	s := &session{flags: flags}
	action := runE(func(cmd *cobra.Command, args []string) (cli.Result, error) {
		flags.draft, _ = cmd.Flags().GetString("draft") // empty if the command has none
		flags.again, _ = cmd.Flags().GetBool("again")
		if flags.propose, _ = cmd.Flags().GetBool("propose"); flags.propose && (flags.draft != "" || len(flags.stewards) == 0) {
			return nil, cli.Usagef("--propose takes a steward's --key, and no --draft")
		}
		roster, err := s.load()
		if err != nil {
			return nil, err
		}
		tellInJSON(cmd, s.device)
		return s.talk(cmd.Context(), roster, func() (cli.Result, error) {
			if err := s.checkStewards(); err != nil {
				return nil, err
			}
			result, err := run(s, args)
			s.remindOfOldRules()
			return result, s.explain(err)
		})
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		defer func() { tell(cmd, s.device) }()
		err := action(cmd, args)
		if err == nil && s.finished != "" { // or the answer may not have been written
			_ = os.Remove(s.finished) // If it stays, the same command only repeats this answer.
		}
		return err
	}
	return cmd
}

// remindOfOldRules ends each command of a steward, since installing a release mends no rule until they order its version.
func (s *session) remindOfOldRules() {
	if rules := s.Roster().Committee().Rules; rules < protocol.NewestRules && len(s.flags.stewards) > 0 && s.Newest().Height > 0 {
		fmt.Fprintf(os.Stderr, "The ledger is still on version %d of the rules, and so keeps faults that version %d has mended. "+
			"Once every node is upgraded, run `tallyline rules change --to %[2]d`.\n", rules, protocol.NewestRules)
	}
}

// runE is cli.Run, but drops a result that comes with an error, which would be printed in the error's place.
func runE(action cli.Action) func(*cobra.Command, []string) error {
	return cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
		result, err := action(cmd, args)
		if err != nil {
			return nil, err
		}
		return result, nil
	})
}

// talk connects the session to the committee for one job.
func (s *session) talk(ctx context.Context, roster *protocol.Roster, job func() (cli.Result, error)) (cli.Result, error) {
	transport := dial.New(dial.Options{})
	defer transport.Close()
	s.Client = client.New(roster, transport, client.Options{OrderPatience: s.orderPatience()})

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.ctx, s.watchdog = client.WithProgress(ctx, s.progressed), time.AfterFunc(time.Duration(s.flags.timeout), cancel)
	result, err := job()
	if s.flags.charter != "" && roster.Epoch() < s.Roster().Epoch() {
		keepHandovers(s.flags.charter, s.Roster())
	}
	return result, err
}

func (f *accessFlags) register(cmd *cobra.Command) {
	set := cmd.Flags()
	set.SortFlags = false
	if f.access&byDevice != 0 {
		set.StringVar(&f.device, "device", "", deviceHelp)
	}
	if f.access&byDevice == 0 || f.access&(byRecovery|byStewards) != 0 {
		set.StringVar(&f.charter, "charter", "", charterHelp)
	}
	if f.access&byRecovery != 0 {
		set.StringVar(&f.recovery, "recovery", "", "the `FILE` with the account's recovery key")
	}
	if f.access&byBookkeeper != 0 {
		set.StringVar(&f.bookkeeper, "bookkeeper", "", "the `FILE` with the key of the account's bookkeeper")
	}
	if f.access&byStewards != 0 {
		set.StringArrayVar(&f.stewards, "key", nil, "a steward's key `FILE`; repeat it for several")
	}
	if f.access&onAccount != 0 {
		set.StringVar(&f.account, "account", "", "the account's `NUMBER`, unless the key says which")
	}
	set.Var(&f.timeout, "timeout", "how long to wait for each answer of the committee")
}

// load reads the keys that the flags name, and returns the roster to start from.
func (s *session) load() (roster *protocol.Roster, err error) {
	f := s.flags
	if err := f.check(); err != nil {
		return nil, err
	}
	if f.device != "" {
		if s.device, err = openDevice(f.device); err != nil {
			return nil, err
		}
		id := s.device.Identity()
		if id.Device == 0 && f.access&notEnrolled == 0 {
			return nil, cli.Errorf(device.NotEnrolled, "the device in %s is on no account yet; run `tallyline device add` again, or `tallyline device join`", f.device)
		}
		roster, s.keys, s.account = s.device.Roster(), []ed25519.PrivateKey{id.Key}, id.Account
	} else {
		if roster, err = cli.ReadCharter(f.charter); err != nil {
			return nil, err
		}
		if s.keys, err = readKeys(f.stewards); err != nil {
			return nil, err
		}
	}
	if f.recovery != "" {
		key, err := keyfile.ReadRecovery(f.recovery)
		if err != nil {
			return nil, err
		}
		s.keys, s.account = append(s.keys, key.Private()), key.Account
	}
	if f.bookkeeper != "" {
		bookkeeper, err := keyfile.ReadBookkeeper(f.bookkeeper)
		if err != nil {
			return nil, err
		}
		s.keys, s.account = append(s.keys, bookkeeper.Key), bookkeeper.Account
	}
	if f.account != "" {
		s.account, err = protocol.ParseAccount(f.account)
	} else if f.access&onAccount != 0 && s.account == protocol.Reserve {
		err = cli.Usagef("the key does not say which account is meant; give --account")
	}
	return roster, err
}

// check refuses flags that name no key, or keys of more than one kind.
func (f *accessFlags) check() error {
	var choices []string
	given := 0
	for _, kind := range []struct {
		access access
		flags  string
		given  bool
	}{
		{byDevice, "--device DIR", f.device != ""},
		{byRecovery, "--charter FILE --recovery FILE", f.recovery != ""},
		{byStewards, "--charter FILE --key FILE", len(f.stewards) > 0},
		{byBookkeeper, "--charter FILE --bookkeeper FILE", f.bookkeeper != ""},
	} {
		if f.access&kind.access != 0 {
			choices = append(choices, kind.flags)
		}
		if kind.given {
			given++
		}
	}
	needsKey := len(choices) > 0 && f.draft == ""
	if len(choices) == 0 {
		choices = []string{"--charter FILE"}
	}
	if given > 1 || given == 0 && needsKey || (f.device == "") == (f.charter == "") {
		return cli.Usagef("give %s", strings.Join(choices, ", or "))
	}
	return nil
}

func readKeys(paths []string) (keys []ed25519.PrivateKey, err error) {
	for _, path := range paths {
		key, err := keyfile.Read(path, keyfile.Steward)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func readStewardKeys(bylaws *protocol.Bylaws, paths []string, newcomers ...protocol.Steward) ([]ed25519.PrivateKey, error) {
	keys, err := readKeys(paths)
	if err != nil {
		return nil, err
	}
	return keys, checkStewardKeys(bylaws, paths, keys, newcomers...)
}

func checkStewardKeys(bylaws *protocol.Bylaws, paths []string, keys []ed25519.PrivateKey, newcomers ...protocol.Steward) error {
	for i, path := range paths {
		key := protocol.PublicKeyOf(keys[i])
		if !bylaws.IsSteward(key) && !slices.ContainsFunc(newcomers, func(s protocol.Steward) bool { return s.Key == key }) {
			return cli.Errorf(protocol.NotAllowed, "%s is not the key of a steward of this ledger, as far as this machine knows; `tallyline committee show` fetches and lists them; "+
				"with no network, copy charter.json.handovers from a machine that has run that to the charter's folder", path)
		}
	}
	return nil
}

// checkStewards refuses a --key that is no steward's. Before it does, it asks the committee whether the stewards have changed.
func (s *session) checkStewards() error {
	check := func() error { return checkStewardKeys(&s.Roster().Committee().Bylaws, s.flags.stewards, s.keys) }
	if s.flags.access&byNewcomers != 0 || check() == nil {
		return nil
	}
	steward.Now(s.ctx, s.Client, time.Now())
	mayBeClerk := s.flags.access&byClerk != 0 && len(s.keys) == 1
	if s.flags.draft != "" && !mayBeClerk { // It may have no network.
		return check()
	}
	// The nodes that answered may have missed a handover. Only a quorum's refusal shows that there was none.
	for i, key := range s.keys {
		public := protocol.PublicKeyOf(key)
		if s.Roster().Committee().IsSteward(public) {
			continue
		}
		in, err := steward.ReadInbox(s.ctx, s.Client, key)
		switch isClerk := in.Clerk.Is(public); {
		case s.Roster().Committee().IsSteward(public):
		case isClerk && mayBeClerk:
			s.clerk = &in.Clerk
			return nil
		case isClerk || protocol.CodeOf(err) == protocol.NotAllowed: // The committee has answered, so it would not help to fetch anything.
			return cli.Errorf(protocol.NotAllowed, "%s is not the key of a steward of this ledger; a steward who is being added countersigns a file instead: "+
				"a present steward writes it with `tallyline order list PROPOSAL --save FILE`, and the new one signs it with `tallyline order sign`", s.flags.stewards[i])
		default:
			return fmt.Errorf("%s is no steward's key that this machine knows of, and the committee has not said whether it is one now: %w",
				s.flags.stewards[i], cmp.Or(err, protocol.Unavailable.Err()))
		}
	}
	return check()
}

// reader reads with the session's key.
func (s *session) reader() client.Reader {
	if s.device != nil {
		return s.ReaderOf(s.device)
	}
	return s.Reader(s.keys[0])
}

// progressed gives the next step of a long job the whole timeout.
func (s *session) progressed() { s.watchdog.Reset(time.Duration(s.flags.timeout)) }

// orderPatience is how long to wait for silent nodes before an order. With more, a short timeout would always end before it was sent.
func (s *session) orderPatience() time.Duration { return time.Duration(s.flags.timeout) / 2 }
