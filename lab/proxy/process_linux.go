package proxy

import "syscall"

// childAttributes leaves no proxy behind if the lab is killed. nginx must be let stop its workers.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
