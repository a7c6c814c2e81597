//go:build !linux && !darwin

package device

// machineUptime has nothing to read. A browser has only Config.Awake.
func machineUptime() Uptime { return Uptime{} }
