//go:build !linux

package device

// machineUptime has nothing to read. A browser's steady clock starts again with each page, and may stop during sleep.
func machineUptime() Uptime { return Uptime{} }
