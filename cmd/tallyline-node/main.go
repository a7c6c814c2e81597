// Command tallyline-node runs one node of a Tallyline committee, and the tools
// that its operator needs.
package main

import "ferrowmere.coop/tallyline/app/cli"

func main() {
	cli.Main(cli.Group("tallyline-node", "Run a node of a Tallyline committee",
		upCommand(),
		initCommand(),
		joinCommand(),
		runCommand(),
		statusCommand(),
		auditCommand(),
		backupCommand(),
		restoreCommand(),
		freezeCommand(), restoredCommand(),
		vouchCommand(),
		siteCommand(),
	))
}
