package bridge

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"strings"
	"syscall/js"

	"ferrowmere.coop/tallyline/protocol"
)

// host is what worker.js offers to the program.
func host() js.Value { return js.Global().Get("host") }

// Roster checks the charter that was published with the app.
func Roster() (*protocol.Roster, error) {
	return protocol.ParseCharter([]byte(host().Get("charter").String()))
}

// Handovers returns those that were published with it, unchecked.
func Handovers() []byte { return []byte(host().Get("handovers").String()) }

// A Method answers one kind of call from the page: JSON, and perhaps a picture's bytes or a long text beside it.
type Method func(args []byte, beside js.Value) (any, error)

// Func makes a Method of a function, whose argument and result travel as JSON.
func Func[A, R any](f func(context.Context, A) (R, error)) Method {
	return WithText(func(ctx context.Context, a A, _ io.Reader) (R, error) { return f(ctx, a) })
}

// WithText is Func for a call that may have a text beside it. That stays in the browser's memory until it is read.
func WithText[A, R any](f func(context.Context, A, io.Reader) (R, error)) Method {
	return func(args []byte, beside js.Value) (any, error) {
		var a A
		if err := json.Unmarshal(args, &a); err != nil {
			return nil, err
		}
		return f(context.Background(), a, &longText{text: beside})
	}
}

// OfBytes makes a Method of a function of the bytes beside a call.
func OfBytes[R any](f func([]byte) R) Method {
	return func(_ []byte, beside js.Value) (any, error) { return f(toBytes(beside)), nil }
}

// A longText reads a string of JavaScript's, a piece at a time.
type longText struct {
	text  js.Value
	at    int
	piece strings.Reader
}

func (l *longText) Read(b []byte) (int, error) {
	const length = 64 << 10
	if l.piece.Len() == 0 && l.text.Type() == js.TypeString {
		l.piece.Reset(js.Global().Get("Object").Invoke(l.text).Call("slice", l.at, l.at+length).String())
		l.at += length
	}
	return l.piece.Read(b)
}

// Fail tells the page why the program cannot start.
func Fail(err error) { host().Call("fail", string(protocol.CodeOf(err)), err.Error()) }

// TellUpgrading tells the page that its calls wait for the storage to be upgraded, and how far that has got.
func TellUpgrading(done float64) { js.Global().Call("postMessage", map[string]any{"upgrading": done}) }

// Serve has the page's calls answered from now on, each in a goroutine of its own, so
// that a payment never waits for a sync. It adds the methods for QR codes.
func Serve(methods map[string]Method) {
	all := codeMethods()
	maps.Copy(all, methods)
	host().Call("serve", js.FuncOf(func(_ js.Value, call []js.Value) any {
		name, args, beside, answer := call[0].String(), []byte(call[1].String()), call[2], call[3]
		go func() { answer.Invoke(encode(invoke(all[name], args, beside))) }()
		return nil
	}))
}

// invoke survives a panic: one odd picture must not stop a member from paying.
func invoke(method Method, args []byte, beside js.Value) (result []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	value, err := method(args, beside)
	if err != nil {
		return nil, err
	}
	return json.Marshal(value)
}

func encode(result []byte, err error) string {
	if err == nil {
		return `{"result":` + string(result) + `}`
	}
	refusal, _ := json.Marshal(protocol.Error{Code: protocol.CodeOf(err), Message: err.Error()}) // strings always marshal
	return `{"refusal":` + string(refusal) + `}`
}
