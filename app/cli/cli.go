// Package cli holds what scripts rely on in all three commands: with --json
// exactly one object is printed, and the exit status says how it went.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/protocol"
)

// The exit statuses.
const (
	ExitDone   = 0
	ExitFailed = 1
	ExitUsage  = 2
)

// A Result is what a command has to say. With --json it is marshalled;
// otherwise Text writes it for a person.
type Result interface {
	Text(w io.Writer)
}

// An Action is the body of a command. Its context, cmd.Context(), ends on
// SIGINT or SIGTERM. It may return a Result together with an error, such as a
// report of what was found broken: the Result is then the one object printed,
// and the exit status is still ExitFailed.
type Action func(cmd *cobra.Command, args []string) (Result, error)

// Run makes a cobra RunE of an Action.
func Run(action Action) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		result, err := action(cmd, args)
		if result != nil {
			err = errors.Join(err, Print(cmd, result))
		}
		if err != nil {
			return &actionError{err: err, printed: result != nil || errors.As(err, new(afterResult))}
		}
		return nil
	}
}

// actionError marks an error as an Action's. All others come from parsing the
// command line, and so are bad usage.
type actionError struct {
	err     error
	printed bool
}

func (e *actionError) Error() string { return e.err.Error() }

// AfterResult marks the error of an Action that has already called Print, so that no second object is printed.
func AfterResult(err error) error { return afterResult{err} }

type afterResult struct{ error }

func (e afterResult) Unwrap() error { return e.error }

// JSON reports whether --json was given.
func JSON(cmd *cobra.Command) bool {
	asJSON, _ := cmd.Flags().GetBool("json")
	return asJSON
}

// Print writes a result now, for a command that goes on running afterwards.
func Print(cmd *cobra.Command, result Result) error {
	if JSON(cmd) {
		return PrintJSON(cmd, result)
	}
	out := &checkedWriter{to: cmd.OutOrStdout()}
	result.Text(out)
	return out.err
}

// A checkedWriter keeps its first error, for code that prints without looking, and writes nothing after it.
type checkedWriter struct {
	to  io.Writer
	err error
}

func (w *checkedWriter) Write(b []byte) (n int, _ error) {
	if w.err == nil {
		n, w.err = w.to.Write(b)
	}
	return n, w.err
}

// WriteJSON prints the one object of a command whose text is not a Result.
func WriteJSON(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

type additionKey struct{}

// AddToJSON gives a command's object the keys of another too, even if it is a failure's. That one is made when the object is printed.
func AddToJSON(cmd *cobra.Command, addition func() any) {
	cmd.SetContext(context.WithValue(cmd.Context(), additionKey{}, addition))
}

// PrintJSON is WriteJSON, with what AddToJSON has given.
func PrintJSON(cmd *cobra.Command, v any) error { return writeAnswer(cmd.OutOrStdout(), cmd, v) }

func writeAnswer(w io.Writer, cmd *cobra.Command, v any) error {
	addition, given := cmp.Or(cmd.Context(), context.Background()).Value(additionKey{}).(func() any)
	if !given {
		return WriteJSON(w, v)
	}
	var members []string
	for _, object := range []any{v, addition()} {
		var text strings.Builder
		if err := WriteJSON(&text, object); err != nil {
			return err
		} else if inner := strings.TrimSuffix(strings.TrimPrefix(text.String(), "{"), "}\n"); inner != "" {
			members = append(members, inner)
		}
	}
	_, err := fmt.Fprintf(w, "{%s}\n", strings.Join(members, ","))
	return err
}

// Counted gives a number with its noun, whose plural must end in a plain s.
func Counted[N int | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Group makes a command that only holds others.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: short, SuggestionsMinimumDistance: 2}
	group.AddCommand(commands...)
	group.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		if like := cmd.SuggestionsFor(args[0]); len(like) > 0 {
			return fmt.Errorf("unknown command %q; did you mean %q?", args[0], like[0])
		}
		return fmt.Errorf("unknown command %q", args[0])
	}
	group.RunE = func(cmd *cobra.Command, _ []string) error {
		if !JSON(cmd) {
			cmd.SetOut(cmd.ErrOrStderr())
			cmd.HelpFunc()(cmd, nil)
		}
		return errors.New("name one of the commands")
	}
	return group
}

// Require marks flags as required.
func Require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

// Main runs root with the process's arguments, and exits.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal kills at once
	os.Exit(Execute(ctx, root, os.Args[1:], os.Stdout, os.Stderr))
}

// Execute runs root with args, and returns the exit status.
func Execute(ctx context.Context, root *cobra.Command, args []string, stdout, stderr io.Writer) int {
	root.PersistentFlags().Bool("json", false, "print one JSON object instead of text")
	addVersion(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetArgs(args)
	out := &checkedWriter{to: stdout}
	root.SetOut(out)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil && out.err == nil {
		return ExitDone
	} else if err == nil {
		err = &actionError{err: out.err, printed: true}
	}

	failed, ran := errors.AsType[*actionError](err)
	failure := &protocol.Error{Code: codeUsage, Message: err.Error()}
	if ran {
		failure = name(failed.err)
	}
	status := ExitFailed
	if failure.Code == codeUsage {
		status = ExitUsage
		failure.Message += fmt.Sprintf(" (see `%s --help`)", cmd.CommandPath())
	}
	failure.Message = strings.ReplaceAll(failure.Message, "\n", "; ")

	// Parsing stops at a bad flag, which may come before --json.
	asJSON := JSON(cmd) || slices.Contains(args, "--json")
	if !asJSON || ran && failed.printed || writeAnswer(stdout, cmd, failure) != nil {
		fmt.Fprintf(stderr, "%s: %s [%s]\n", root.Name(), failure.Message, failure.Code)
	}
	return status
}
