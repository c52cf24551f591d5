package main

import (
	"context"
	"encoding/json"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/status"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/lab/liar"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    "node witness|authority CONFIG",
		Short:  "Run the lab's build of a node, which lies as its standard input says",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if args[0] == "witness" {
				return runLyingWitness(cmd.Context(), args[1])
			}
			return runLyingReplica(cmd.Context(), args[1])
		},
	})
}

func runLyingWitness(ctx context.Context, path string) error {
	c, err := config.ReadWitness(path)
	if err != nil {
		return err
	}
	keys, err := liar.ReadKeys(c.Key)
	if err != nil {
		return err
	}
	return node.RunWitness(ctx, c, status.WitnessPage, obey(liar.NewWitness(keys)))
}

func runLyingReplica(ctx context.Context, path string) error {
	c, err := config.ReadReplica(path)
	if err != nil {
		return err
	}
	key, err := config.ReadAuthorityKey(c.Key)
	if err != nil {
		return err
	}
	return node.RunReplica(ctx, c, obey(liar.NewAuthority(key)))
}

// obey passes the orders on the standard input to l.
func obey(l *liar.Liar) node.Hooks {
	syscall.SetNonblock(0, true) // so that waiting for them takes no thread
	go func() {
		for input := json.NewDecoder(os.NewFile(0, "orders")); ; {
			var orders liar.Orders
			if input.Decode(&orders) != nil {
				return
			}
			l.Set(orders)
		}
	}()
	return node.Hooks{
		Env:     func(env core.Env, raw node.RawSender) core.Env { return l.WrapEnv(env, raw) },
		Machine: l.WrapMachine,
		Disk:    l.WrapDisk,
	}
}
