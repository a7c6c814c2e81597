package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

var (
	topKeys       = strings.Fields("seed scale time_scale grant_lifetime groups events")
	groupKeys     = strings.Fields("accounts devices credit_limit clock_offset rtt_ms kbit_s loss_percent")
	nodeEventKeys = strings.Fields("do at times every nodes for")
	eventKeys     = append(strings.Fields("together who slots spends amount to skew unopened by"), nodeEventKeys...)
)

// Load reads a workload file. NewPlan checks its values, after any overrides.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w := new(Workload)
	if err := json.Unmarshal(data, w); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i, e := range w.Events {
		for _, a := range e.Do {
			if slices.Contains(extraFaults, a) {
				return nil, fmt.Errorf("%s: event %d: %q is not an action of the workload format; give it with --fault", path, i, a)
			}
		}
	}
	return w, nil
}

// AddFault appends a node event, given as JSON, which may name the faults that a file cannot.
func (w *Workload) AddFault(text string) error {
	var e Event
	if err := json.Unmarshal([]byte(text), &e); err != nil {
		return err
	}
	if err := validateActions(e.Do); err != nil {
		return err
	}
	if !e.OnNodes() {
		return fmt.Errorf("%q is not a fault of nodes", e.Do[0])
	}
	w.Events = append(w.Events, e)
	return nil
}

// UnmarshalJSON fills in defaults and refuses unknown keys.
func (w *Workload) UnmarshalJSON(data []byte) error {
	type plain Workload
	*w = Workload{Seed: 1, Scale: 1, TimeScale: 1, GrantLifetime: 86400}
	if err := decode(data, topKeys, (*plain)(w)); err != nil {
		return err
	}
	if w.Groups == nil || w.Events == nil {
		return errors.New(`a workload needs "groups" and "events"`)
	}
	return nil
}

// UnmarshalJSON reads an object of groups in the file's order.
func (gs *Groups) UnmarshalJSON(data []byte) error {
	*gs = Groups{}
	return eachMember(data, func(name string, value json.RawMessage) error {
		g := Group{Name: name, Accounts: 1, Devices: Constant(1)}
		if err := decode(value, groupKeys, &g); err != nil {
			return fmt.Errorf("group %q: %w", name, err)
		}
		*gs = append(*gs, g)
		return nil
	})
}

// MarshalJSON writes an object of groups in their order.
func (gs Groups) MarshalJSON() ([]byte, error) {
	var members [][]byte
	for _, g := range gs {
		member, err := json.Marshal(map[string]Group{g.Name: g})
		if err != nil {
			return nil, err
		}
		members = append(members, member[1:len(member)-1])
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(members, []byte(","))), nil
}

// UnmarshalJSON fills in defaults and refuses keys that the event cannot take.
func (e *Event) UnmarshalJSON(data []byte) error {
	type plain Event
	*e = Event{Times: 1, Every: Constant(1)}
	if err := decode(data, eventKeys, (*plain)(e)); err != nil {
		return fmt.Errorf("an event: %w", err)
	}
	if len(e.Do) > 0 && e.OnNodes() {
		keys := nodeEventKeys
		if slices.Contains(e.Do, SlowDisk) {
			keys = append([]string{"by"}, keys...)
		}
		if err := decode(data, keys, (*plain)(e)); err != nil {
			return fmt.Errorf("a node event: %w", err)
		}
	}
	return nil
}

// decode is json.Unmarshal for an object that may have only these keys, spelt exactly so.
func decode(data []byte, keys []string, into any) error {
	err := eachMember(data, func(key string, _ json.RawMessage) error {
		if !slices.Contains(keys, key) {
			return fmt.Errorf("unknown key %q; the keys are %s", key, strings.Join(keys, ", "))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

// eachMember visits an object's members in order, and refuses a repeated key.
func eachMember(data []byte, visit func(key string, value json.RawMessage) error) error {
	dec := json.NewDecoder(bytes.NewReader(data))
	if open, err := dec.Token(); err != nil || open != json.Delim('{') {
		return errors.New("expected a JSON object")
	}
	seen := map[string]bool{}
	for dec.More() {
		token, err := dec.Token()
		if err != nil {
			return err
		}
		key, _ := token.(string)
		if seen[key] {
			return fmt.Errorf("key %q is given twice", key)
		}
		seen[key] = true
		var value json.RawMessage
		if err := dec.Decode(&value); err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}
