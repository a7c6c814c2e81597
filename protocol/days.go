package protocol

import "time"

// Days are a run of whole days in UTC, by the times of blocks. A zero leaves that end open.
type Days struct {
	From  Time `json:"from,omitzero"`
	Until Time `json:"until,omitzero"` // the first moment after them
}

const dayLength = Time(24 * time.Hour / time.Millisecond)

// ParseDays reads the first day and the last, each like 2027-01-31. Either may be empty.
func ParseDays(first, last string) (d Days, err error) {
	if d.From, err = parseDay(first, 0); err != nil {
		return d, err
	}
	if d.Until, err = parseDay(last, dayLength); err != nil {
		return d, err
	}
	return d, d.Check()
}

func parseDay(text string, after Time) (Time, error) {
	if text == "" {
		return 0, nil
	}
	day, err := time.Parse(time.DateOnly, text)
	if err != nil || day.Unix() < 0 {
		return 0, Errorf(Malformed, "%q is not a date; write one like 2027-01-31", text)
	}
	return TimeOf(day) + after, nil
}

// Check refuses days that ParseDays would not give.
func (d Days) Check() error {
	switch {
	case d.From < 0 || d.From%dayLength != 0 || d.Until%dayLength != 0:
		return Errorf(Malformed, "the period is not of whole days")
	case d.Until != 0 && d.Until <= d.From:
		return Errorf(Malformed, "the period ends before it begins")
	}
	return nil
}

// String is empty if both ends are open.
func (d Days) String() string {
	switch {
	case d == Days{}:
		return ""
	case d.From == 0:
		return "up to " + (d.Until - 1).Day()
	case d.Until == 0:
		return "from " + d.From.Day()
	}
	return "from " + d.From.Day() + " to " + (d.Until - 1).Day()
}

// Day is the time's date in UTC.
func (t Time) Day() string { return t.Std().Format(time.DateOnly) }
