//go:build !linux

package local

import "syscall"

// childAttributes leaves nodes in the parent's process group: with no way to
// tie them to its life, Ctrl-C at least reaches them all.
func childAttributes() *syscall.SysProcAttr { return nil }
