package cli_test

import (
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
)

type count struct {
	N int `json:"n"`
}

func (c count) Text(w io.Writer) { fmt.Fprintln(w, "counted", c.N) }

func command(use string, result cli.Result, err error) *cobra.Command {
	return &cobra.Command{Use: use, Args: cobra.NoArgs, RunE: cli.Run(
		func(*cobra.Command, []string) (cli.Result, error) { return result, err })}
}

func TestEveryOutcomeHasItsExitStatusAndOneObject(t *testing.T) {
	for _, c := range []struct {
		args           string
		status         int
		stdout, stderr string
	}{
		{"count", 0, "counted 3\n", ""},
		{"count --json", 0, `{"n":3}` + "\n", ""},
		{"refuse", 1, "", "tool: paying: too much; sync first [over_grant]\n"},
		{"refuse --json", 1, `{"error":"over_grant","message":"paying: too much; sync first"}` + "\n", ""},
		{"report --json", 1, `{"n":1}` + "\n", "tool: one is broken [broken]\n"},
		{"open --json", 1, `{"error":"file_not_found","message":"file does not exist"}` + "\n", ""},
		{"count extra", 2, "", "tool: unknown command \"extra\" for \"tool count\" (see `tool count --help`) [usage]\n"},
		{"cont", 2, "", "tool: unknown command \"cont\"; did you mean \"count\"? (see `tool --help`) [usage]\n"},
		{"count --bad --json", 2, "{\"error\":\"usage\",\"message\":\"unknown flag: --bad (see `tool count --help`)\"}\n", ""},
		{"--json", 2, "{\"error\":\"usage\",\"message\":\"name one of the commands (see `tool --help`)\"}\n", ""},
	} {
		root := cli.Group("tool", "",
			command("count", count{3}, nil),
			command("refuse", nil, fmt.Errorf("paying: %w", cli.Errorf("over_grant", "too much\nsync first"))),
			command("report", count{1}, cli.Errorf("broken", "one is broken")),
			command("open", nil, fs.ErrNotExist))
		var stdout, stderr strings.Builder
		status := cli.Execute(t.Context(), root, strings.Fields(c.args), &stdout, &stderr)
		if status != c.status || stdout.String() != c.stdout || stderr.String() != c.stderr {
			t.Errorf("tool %s:\n got %d %q %q\nwant %d %q %q", c.args, status, &stdout, &stderr, c.status, c.stdout, c.stderr)
		}
	}
}

func TestTheVersionIsACommandAndAFlag(t *testing.T) {
	for _, args := range []string{"version --json", "--version --json", "--json --version"} {
		var out strings.Builder
		if status := cli.Execute(t.Context(), cli.Group("tool", ""), strings.Fields(args), &out, &out); status != 0 || !strings.HasPrefix(out.String(), `{"build":`) {
			t.Errorf("tool %s: status %d, %s", args, status, &out)
		}
	}
}

func TestDurationsMayBeInDays(t *testing.T) {
	const refused = 0
	for text, want := range map[string]time.Duration{
		"14d": 336 * time.Hour, "1.5d": 36 * time.Hour, "336h": 336 * time.Hour, "90": 90 * time.Second,
		"d": refused, "0d": refused, "-1d": refused, "1h2d": refused, "213504d": refused,
	} {
		var got cli.Duration
		if err := got.Set(text); time.Duration(got) != want || (err != nil) != (want == refused) {
			t.Errorf("%s: got %s, %v", text, &got, err)
		}
	}
}
