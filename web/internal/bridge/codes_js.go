package bridge

import (
	"context"
	"encoding/json"
	"image"
	"syscall/js"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/device"
)

// codeMethods serve web/static/common/qr.js and camera.js.
func codeMethods() map[string]Method {
	var collector qr.Collector
	addFrame := func(_ context.Context, seen struct{ Frame string }) (qr.Progress, error) {
		return collector.Add(seen.Frame), nil
	}
	findCode := func(args []byte, beside js.Value) (any, error) {
		grey := toBytes(beside)
		var asked struct {
			Width     int
			EitherWay bool
		}
		if err := json.Unmarshal(args, &asked); err != nil {
			return nil, err
		}
		picture := &image.Gray{Pix: grey, Stride: asked.Width, Rect: image.Rect(0, 0, asked.Width, len(grey)/asked.Width)}
		find := qr.Find
		if asked.EitherWay {
			find = qr.FindEitherWay
		}
		if frame, found := find(picture); found {
			return collector.Add(frame), nil
		}
		return qr.Progress{}, nil
	}
	return map[string]Method{"drawCode": Func(drawCode), "findCode": findCode, "addFrame": Func(addFrame)}
}

type frameOf struct {
	Text  string
	Frame int
	Still bool // the whole text is wanted in one symbol, for paper
}

type drawnFrame struct {
	qr.Symbol
	Needed  int   `json:"needed"`
	ShownMs int64 `json:"shownMs"`
	// Short is what was drawn in the place of a receipt that does not fit.
	Short string `json:"short,omitzero"`
}

func drawCode(_ context.Context, wanted frameOf) (drawnFrame, error) {
	var short string
	if wanted.Frame == 0 && !qr.Fits(wanted.Text) {
		short = device.WithoutStretches(wanted.Text)
		wanted.Text = short
	}
	fountain, err := qr.NewFountain(wanted.Text)
	if err != nil {
		return drawnFrame{}, err
	}
	frame, needed := fountain.Frame(wanted.Frame), fountain.Needed
	if wanted.Still {
		frame, needed = wanted.Text, 1
	}
	symbol, err := qr.Draw(frame)
	return drawnFrame{symbol, needed, qr.FrameTime.Milliseconds(), short}, err
}
