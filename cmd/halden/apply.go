package main

import (
	"context"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
)

func addOperatorFlags(cmd *cobra.Command) *application.Operator {
	o, flags := new(application.Operator), cmd.Flags()
	flags.StringVar(&o.Contact, "contact", "", "the `address`, such as an e-mail address, at which the registry can reach you")
	flags.StringVar(&o.Organisation, "organisation", "", "the `name` of the organisation or person that runs the witness")
	flags.StringVar(&o.Hoster, "hoster", "", "the `name` of the company that hosts the machine, or your own")
	return o
}

func init() {
	cmd := &cobra.Command{
		Use:   "apply",
		Short: "Tell the authority who runs this witness, and ask to be listed",
		Long: `Send the authority this witness's line, and your contact, organisation and hoster.
Only the registry can read those three. The running witness then renews the application
by itself, also once it is listed, and with any new keys. It needs no restart.

Run this again to change a detail. "halden setup witness" takes the same flags.`,
		Example: `  halden witness apply --contact noc@alice.example --organisation "Alice BV" --hoster Hetzner \
      --config witness.toml --server https://root.example`,
		Args: cobra.NoArgs,
	}
	operator := addOperatorFlags(cmd)
	witnessCommand.AddCommand(asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		c, err := config.ReadWitness(witnessConfigFile)
		if err != nil {
			return err
		}
		form, err := application.ReadForm(c)
		if err != nil {
			return err
		}
		form.Servers, form.Operator = replicas.Servers, operator.Or(form.Operator)
		if err := form.Submit(ctx, c); err != nil {
			return err
		}
		cmd.PrintErrln("The authority has the application. Keep the witness running.")
		return nil
	}))
}
