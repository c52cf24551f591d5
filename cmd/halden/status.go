package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/ops/dev"
	"halden.example/halden/internal/ops/status"
)

func init() {
	var server string
	var asJSON, withShares, withReleases bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how a witness or a replica is doing",
		Long: `Ask a running node how it is doing, and say what needs attention. This is the
node's own word: nothing is verified.

The exit status is 0 if all is well, 1 if the node does not answer or something
needs attention, and 3 if it holds evidence that the authority has cheated.`,
		Example: `  halden status
  halden status --shares
  halden status --releases
  halden status --server http://127.0.0.1:7480 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			data, err := fetchStatus(cmd.Context(), server, "/status")
			if err != nil {
				return fmt.Errorf("%w: --server takes the \"http\" address in a running node's configuration", err)
			}
			s, err := status.Summarize(data)
			if err != nil {
				return fmt.Errorf("%s: %w", server, err)
			}
			if withShares {
				if data, err = fetchStatus(cmd.Context(), server, "/page/shares"); err != nil {
					return fmt.Errorf("%w: only a replica has the shares", err)
				}
				if err := s.AddShares(data); err != nil {
					return fmt.Errorf("%s: %w", server, err)
				}
			}
			if withReleases {
				if data, err = fetchStatus(cmd.Context(), server, "/releases"); err != nil {
					return fmt.Errorf("%w: only a replica knows who runs what", err)
				}
				if err := s.AddReleases(data); err != nil {
					return fmt.Errorf("%s: %w", server, err)
				}
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(json.RawMessage(data))
			} else {
				_, err = fmt.Fprint(cmd.OutOrStdout(), s)
			}
			switch {
			case s.Evidence:
				return exitError{statusCheated, errors.New("this node holds evidence")}
			case len(s.Troubles) > 0:
				return errors.New("this node needs attention")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&server, "server", "http://"+dev.DefaultListen, "the `URL` of the node")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print all that the node says, as one line of JSON")
	cmd.Flags().BoolVar(&withShares, "shares", false, "on a replica, list each country's and each witness's share of the last hour (with --json, only that)")
	cmd.Flags().BoolVar(&withReleases, "releases", false, "on a replica, list the release that each witness runs (with --json, only that)")
	root.AddCommand(cmd)
}

func fetchStatus(ctx context.Context, server, path string) ([]byte, error) {
	if !strings.Contains(server, "://") {
		server = "http://" + server
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(server, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", request.URL, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, 16<<20))
}
