package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/protocol/wire"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     "version",
		Short:   "Print the version of this program and of its protocol, and which library does its signatures",
		Example: "  halden version",
		Args:    cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "halden %s, protocol halden/%d, %s %s/%s, %s\n",
				node.Release(), wire.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH, cosign.Library())
		},
	})
}
