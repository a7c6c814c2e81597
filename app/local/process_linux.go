package local

import "syscall"

// childAttributes keeps Ctrl-C for the parent, which stops its nodes in good
// order, and leaves no node behind if the parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
