package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     "version",
		Short:   "Print the version of this program and of its protocol, and which library does its signatures",
		Example: "  halden version",
		Args:    cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			version := "(unknown)"
			if build, ok := debug.ReadBuildInfo(); ok {
				version = build.Main.Version
			}
			fmt.Fprintf(cmd.OutOrStdout(), "halden %s, protocol %s, %s %s/%s, %s\n",
				version, wire.Protocol, runtime.Version(), runtime.GOOS, runtime.GOARCH, cosign.Library())
		},
	})
}
