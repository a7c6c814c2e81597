package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/lab/tally"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// A chart's plotting area, in SVG units, and the most points that a line has.
const (
	plotWidth, plotHeight = 860.0, 180.0
	maxPoints             = 300
)

// noValue stands in a series for a time at which nothing fell due.
const noValue = -1

type chart struct {
	Title  string
	Lines  []line
	X, Y   []tick
	Faults []band
}

type line struct{ Name, Points string }

type tick struct {
	At    float64
	Label string
}

type band struct {
	X, Width, LabelY float64
	Label            string
}

type series struct {
	name   string
	values []float64
}

// WritePage draws the run as one HTML file that needs no script and no network.
func (r *Report) WritePage(w io.Writer) error {
	return page.Execute(w, map[string]any{
		"Report": r, "Subtitle": r.subtitle(), "Headline": r.headline(), "Charts": r.charts(),
		"Table": r.eventTable(), "Lines": slices.Concat(r.faultLines(), r.costLines(), r.Notes),
	})
}

func (r *Report) charts() []chart {
	if len(r.waits) == 0 {
		return nil
	}
	var span float64
	for _, w := range r.waits {
		span = max(span, doneAt(w))
	}
	step := max(roundUp(span/maxPoints), 0.5)
	n := int(span/step) + 1
	waits, syncs, spends := make([][]int32, n), make([]float64, n), make([]float64, n)
	for _, w := range r.waits {
		if w.Ticks != tally.Forever {
			due, done := int(float64(w.DueMS)/1000/step), int(doneAt(w)/step)
			waits[due] = append(waits[due], w.Ticks)
			syncs[done] += 1 / step
			spends[done] += float64(w.Spends) / step
		}
	}
	p50, p99 := make([]float64, n), make([]float64, n)
	for i := range waits {
		if p50[i], p99[i] = noValue, noValue; len(waits[i]) > 0 {
			wait := waitOf(waits[i])
			p50[i], p99[i] = wait.P50, wait.P99
		}
	}
	return []chart{
		r.chart("Wait in ms, by when the sync fell due", step, series{"p99", p99}, series{"p50", p50}),
		r.chart("Syncs done a second", step, series{"", syncs}),
		r.chart("Spends confirmed a second", step, series{"", spends}),
	}
}

func doneAt(w tally.Wait) float64 {
	at := time.Duration(w.DueMS) * time.Millisecond
	if w.Ticks != tally.Forever {
		at += time.Duration(w.Ticks) * tally.Tick
	}
	return at.Seconds()
}

func (r *Report) chart(title string, step float64, all ...series) chart {
	right, top := step*float64(len(all[0].values)), 1.0
	for _, s := range all {
		top = max(top, slices.Max(s.values))
	}
	yStep := roundUp(top / 4)
	top = math.Ceil(top/yStep) * yStep
	x := func(seconds float64) float64 { return math.Round(min(seconds/right, 1) * plotWidth) }
	y := func(value float64) float64 { return math.Round((1 - value/top) * plotHeight) }

	c := chart{Title: title}
	for _, s := range all {
		var points strings.Builder
		for i, v := range s.values {
			if v != noValue {
				fmt.Fprintf(&points, "%g,%g ", x((float64(i)+0.5)*step), y(v))
			}
		}
		c.Lines = append(c.Lines, line{s.name, points.String()})
	}
	for v := 0.0; v <= top; v += yStep {
		c.Y = append(c.Y, tick{y(v), fmt.Sprintf("%.7g", v)})
	}
	for t := 0.0; t <= right; t += roundUp(right / 10) {
		c.X = append(c.X, tick{x(t), fmt.Sprintf("%.7g s", t)})
	}
	for i, f := range r.Faults {
		c.Faults = append(c.Faults, band{x(f.From), max(x(f.To)-x(f.From), 2), float64(13 + 13*(i%4)), fmt.Sprint(f.Do, " ", f.Nodes)})
	}
	return c
}

// roundUp gives the least of 1, 2 or 5 times a power of ten that is not below v.
func roundUp(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(max(v, 1e-3))))
	for _, factor := range []float64{1, 2, 5} {
		if v <= factor*power {
			return factor * power
		}
	}
	return 10 * power
}
