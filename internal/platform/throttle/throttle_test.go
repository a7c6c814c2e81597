package throttle

import (
	"testing"
	"time"
)

var start = time.Unix(1e9, 0)

func TestAKeyInALoopGetsItsShareAndHoldsUpNoOther(t *testing.T) {
	l := NewLimiter[string](time.Second)
	admitted := 0
	for ms := range 10_000 {
		if l.Take("loop", 100*time.Millisecond, start.Add(time.Duration(ms)*time.Millisecond)) == 0 {
			admitted++
		}
	}
	if admitted != 110 {
		t.Errorf("admitted %d in ten seconds, want 100 and 10 ahead", admitted)
	}
	if wait := l.Take("other", 100*time.Millisecond, start.Add(10*time.Second)); wait != 0 {
		t.Errorf("another key must wait %v", wait)
	}
}

func TestAKeyThatWaitsAsToldIsAdmitted(t *testing.T) {
	l := NewLimiter[int](0)
	l.Take(1, time.Minute, start)
	wait := l.Take(1, time.Minute, start)
	if wait == 0 || l.Take(1, time.Minute, start.Add(wait)) != 0 {
		t.Errorf("told to wait %v, and then refused again", wait)
	}
}

func TestQuietKeysAreForgotten(t *testing.T) {
	l := NewLimiter[int](time.Second)
	for key := range 100_000 {
		l.Take(key, 100*time.Millisecond, start.Add(time.Duration(key)*time.Millisecond))
	}
	if len(l.paidTo) > 1200 {
		t.Errorf("%d keys are remembered", len(l.paidTo))
	}
}
