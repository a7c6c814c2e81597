// Command tallyline is the members' and stewards' command line.
package main

import (
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
)

func main() {
	cobra.EnableCommandSorting = false
	root := cli.Group("tallyline", "Pay and be paid in mutual credit, with or without signal")
	root.Long = root.Short + `.

A device pays from its grant: a share of the account's credit that the committee
has set aside for it. Paying needs no network. Syncing has the payments confirmed
and refills the grant.

A refusal or a failure exits with status 1, and a mistake in the command line with 2.`

	section(root, "With no signal:", payCommand(), requestCommand(), billsCommand(), termsCommand(), receiveCommand(), refundCommand(), standingCommands(),
		receiptCommand(), paymentsCommand(), statusCommand(), noticesCommand(), verifyCommand())
	section(root, "With signal:", syncCommand(), surrenderCommand(), balanceCommand(), statementCommand(), proveCommand(), serveCommand())
	section(root, "With a neighbour who has signal:",
		cli.Group("parcel", "Have a sync carried to the committee and back", packCommand(), deliverCommand(), openParcelCommand()))
	section(root, "Accounts and devices:",
		cli.Group("account", "Open, find, limit, pause, suspend and close accounts",
			openCommand(), importCommand(), undoImportCommand(), inviteCommand(), acceptCommand(), listCommand(), checkCommand(), limitsCommand(), replaceRecoveryCommand()),
		cli.Group("device", "Add, cap and retire devices, choose the main one, and report them lost",
			addCommand(), newCommand(), joinCommand(), mainCommand(), signalCommand(), moveCommand(), retireCommand()),
		cli.Group("bookkeeper", "Let a bookkeeper read the account, and take that back", appointBookkeeperCommand()))
	section(root, "For stewards:", overviewCommand(), reportCommand(),
		cli.Group("levy", "Set and charge the members' dues", setLevyCommand(), chargeDuesCommand()),
		cli.Group("cooperative", "Pay from the cooperative's account", payOutCommand(), makeGoodCommand()),
		cli.Group("reserve", "Set how much the cooperative's account may advance for what lost devices hold"),
		proofCommand(), exportCommand(),
		cli.Group("charter", "Found a ledger: make stewards' keys, and draft and sign its charter",
			keygenCommand(), draftCharterCommand(), showCharterCommand(), signCharterCommand()),
		cli.Group("order", "Approve proposals in the inbox, or sign orders as files",
			listOrdersCommand(), approveOrderCommand(), declineOrderCommand(), withdrawOrderCommand(), proposeOrderCommand(),
			showOrderCommand(), signOrderCommand(), submitOrderCommand()),
		cli.Group("committee", "See, change and recover the committee", showCommitteeCommand(), changeCommitteeCommand(), recoverCommitteeCommand()),
		cli.Group("steward", "Change the stewards", changeStewardsCommand()),
		cli.Group("clerk", "Let a clerk open accounts, and take that back", appointClerkCommand()),
		cli.Group("periods", "Change how long grants and holds last", changePeriodsCommand()),
		cli.Group("secret", "Change the secret that opens receipts", changeSecretCommand()),
		cli.Group("rules", "Move to a newer version of the ledger's rules", changeRulesCommand()))
	addActionCommands(root)
	cli.Main(root)
}

// section lists commands under one title in the help.
func section(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}
