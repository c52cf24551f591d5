package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/authority/orders"
)

func init() {
	token := &cobra.Command{
		Use:   "token",
		Short: "Give, list and revoke the tokens of those who submit changes",
		Long: `A named token lets its bearer submit changes, to the whole zone or to some names, and
an administrator's also lets it give orders. The replicas log each with the name of its
token. These commands need the right to give orders, and take effect on all replicas at once.`,
		Example: "  halden token list --server http://127.0.0.1:7480 --token-file token",
	}
	token.AddCommand(tokenAdd(), tokenList(), tokenRevoke())
	root.AddCommand(token)
}

func tokenAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Make a token, and write its secret to NAME.token",
		Long: `Make a token, and write its secret to NAME.token. If that file exists, its secret is
used, so a command that was interrupted can be repeated. But after a token of that name
has been revoked, the file may be that token's: it becomes NAME.token.old.`,
		Example: "  halden token add sidn --only nl.,amsterdam. --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.ExactArgs(1),
	}
	// It bounds what a stolen token can change; there is no figure for that. It is off because only the operator knows the
	// names. Give it for anyone who looks after a part of the zone. See journal/a-key-that-the-replica-does-not-hold.md.
	only := listVar(cmd.Flags(), new([]string), "only", "the `names` that it may edit, with all below them (default: the whole zone)")
	// It lets a submitter mend a zone without the main token; there is no figure for that. It is off because whoever can force can
	// replace the zone's keys. Give it only for a token that is kept like the main one. See journal/bugs/F981-any-token-could-force.md.
	mayForce := cmd.Flags().Bool("may-force", false, "let it override the gate's policy with --force")
	// With it, the replicas' logs say which person gave each order; there is no figure for that. It is off because such a token can
	// propose rosters, and remove replicas and other tokens. Give it for each administrator. See journal/a-roster-that-runs-itself.md.
	mayOrder := cmd.Flags().Bool("admin", false, "let it give orders, as the main token may")
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		if cmd.Flags().Changed("only") && len(*only) == 0 {
			return errors.New("--only names nothing: leave it out if the token is for the whole zone")
		}
		file := args[0] + ".token"
		if err := setRevokedAside(ctx, cmd, replicas, args[0], file); err != nil {
			return err
		}
		secret, err := config.ReadToken(file)
		isNew := errors.Is(err, fs.ErrNotExist)
		if isNew {
			secret = writeapi.NewSecret()
			err = config.WriteSecret(file, secret)
		}
		if err != nil {
			return err
		}
		token := writeapi.NewToken(args[0], secret, *only)
		token.MayForce, token.MayOrder = *mayForce, *mayOrder
		err = replicas.PostToken(ctx, token)
		if _, refused := errors.AsType[*writeapi.Refusal](err); refused && isNew {
			os.Remove(file)
		} else if err == nil || errors.Is(err, writeapi.ErrNotSafe) {
			cmd.PrintErrf("The secret is in %s. Hand it over, and delete this copy.\n", file)
		}
		return err
	})
}

// setRevokedAside renames a file whose secret may have been revoked, perhaps on another machine. The API lists only the names of such tokens.
func setRevokedAside(ctx context.Context, cmd *cobra.Command, replicas *writeapi.Client, name, file string) error {
	secret, err := config.ReadToken(file)
	if errors.Is(err, fs.ErrNotExist) || err == nil && secret == replicas.Token {
		return nil
	} else if err != nil {
		return err
	}
	all, err := replicas.Tokens(ctx)
	if err != nil || slices.ContainsFunc(all, func(t writeapi.Token) bool { return isSecretOf(t, secret) }) {
		return err
	}
	revoked, err := replicas.Revoked(ctx)
	if err != nil || !slices.Contains(revoked, name) && len(revoked) < orders.MaxEnded {
		return err
	}
	cmd.PrintErrf("The secret in %s may have been revoked, so that file is now %[1]s.old.\n", file)
	return os.Rename(file, file+".old")
}

func isSecretOf(t writeapi.Token, secret string) bool {
	return sha256.Sum256([]byte(secret)) == [sha256.Size]byte(t.SHA256)
}

func tokenList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the named tokens, and what each may edit",
		Example: "  halden token list --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.NoArgs,
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		all, err := replicas.Tokens(ctx)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "name\tmay edit")
		for _, t := range all {
			rights := cmp.Or(strings.Join(t.Names, " "), "the whole zone")
			if t.MayForce {
				rights += ", also with --force"
			}
			if t.MayOrder {
				rights += "; it may give orders"
			}
			fmt.Fprintf(table, "%s\t%s\n", t.Name, rights)
		}
		return table.Flush()
	})
}

func tokenRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a named token",
		Example: "  halden token revoke sidn --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.ExactArgs(1),
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		file := args[0] + ".token"
		secret, unread := config.ReadToken(file)
		all, err := replicas.Tokens(ctx)
		if _, refused := errors.AsType[*writeapi.Refusal](err); err != nil && unread == nil && secret != replicas.Token && !refused {
			// Nothing shows that the file is that token's, so it is only put where "token add" does not look.
			cmd.PrintErrf("Nothing is revoked yet. %s is now %[1]s.old.\n", file)
			return errors.Join(err, os.Rename(file, file+".old"))
		} else if err != nil {
			return err
		}
		i := slices.IndexFunc(all, func(t writeapi.Token) bool { return t.Name == args[0] })
		// The secret goes first, whatever becomes of the order, or "token add" could bring it back.
		var kept error
		if unread == nil && i >= 0 && isSecretOf(all[i], secret) {
			kept = os.Remove(file)
		}
		// Even if it is not listed, for this may be the repeat of a revocation that was not yet safe.
		err = replicas.RevokeToken(ctx, args[0])
		if err != nil && !errors.Is(err, writeapi.ErrNotSafe) {
			return errors.Join(err, kept)
		} else if i < 0 {
			if revoked, unsure := replicas.Revoked(ctx); !slices.Contains(revoked, args[0]) {
				return cmp.Or(unsure, fmt.Errorf(`there is no token called %s, and none was revoked lately: spell it as "halden token list" does`, args[0]))
			}
		}
		cmd.PrintErrf("%s is revoked. Its changes in a statement that is being signed may still be published.\n", args[0])
		return errors.Join(err, kept)
	})
}
