package device

import "errors"

// ErrCorrupt is what a Storage wraps when it has lost or mangled a record.
var ErrCorrupt = errors.New("the device's log is damaged")
