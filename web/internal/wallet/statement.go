package wallet

import (
	"bufio"
	"context"
	"io"

	"ferrowmere.coop/tallyline/app/statement"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// statementPartBytes is about how much of a statement the wallet holds at a time.
const statementPartBytes = 256 << 10

// A StatementWish asks for the lines that were confirmed from one day to another, as statement.Period takes them.
type StatementWish struct {
	Format   statement.Format
	From, To string
	// Run is the page's name for this file. Another than last time abandons that file, and begins this one.
	Run string
}

// A StatementPart is the next few lines of the file.
type StatementPart struct {
	Text string `json:"text"`
	More bool   `json:"more"`
}

// A statementRun is a statement that is being written, and waits for the page to take each part.
type statementRun struct {
	name string
	text *bufio.Reader
	stop func()
}

// Statement returns the next part of the account's statement, which it reads from the committee. The page calls it until there is no more.
func (w *Wallet) Statement(_ context.Context, wish StatementWish) (StatementPart, error) {
	run := w.writing.Load()
	if run == nil || run.name != wish.Run {
		part, err := statement.Period(w.account(), wish.From, wish.To)
		if err != nil {
			return StatementPart{}, err
		}
		run = w.beginStatement(wish, part)
		if abandoned := w.writing.Swap(run); abandoned != nil {
			abandoned.stop()
		}
	}
	var text []byte
	for len(text) < statementPartBytes { // Whole lines never split a letter.
		line, err := run.text.ReadBytes('\n')
		if text = append(text, line...); err == io.EOF {
			return StatementPart{Text: string(text)}, nil
		} else if err != nil {
			return StatementPart{}, err
		}
	}
	return StatementPart{string(text), true}, nil
}

func (w *Wallet) beginStatement(wish StatementWish, part *client.Extract) *statementRun {
	ctx, cancel := context.WithCancel(context.Background())
	in, out := io.Pipe()
	go func() {
		out.CloseWithError(w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
			return statement.Source{Client: c, Reader: c.ReaderOf(w.device), Device: w.device}.Write(ctx, out, wish.Format, part)
		}))
	}()
	return &statementRun{wish.Run, bufio.NewReader(in), func() {
		out.CloseWithError(protocol.Errorf(protocol.Busy, "another statement has been begun"))
		cancel()
	}}
}
