package doctor

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
)

// examinePrivate checks a private log's "blinder" or "oracle".
func examinePrivate(ctx context.Context, role, file string, report func(Finding)) {
	check := func(topic string, run func(context.Context) Finding) {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		f := run(ctx)
		f.Topic = topic
		report(f)
	}
	examine := examineBlinder
	if role == "oracle" {
		examine = examineOracle
	}
	if err := examine(file, check); err != nil {
		report(Finding{"config", Bad, err.Error(), "correct that, or name another file with --config"})
	}
}

type checker func(topic string, run func(context.Context) Finding)

func examineOracle(file string, check checker) error {
	c, err := config.ReadOracle(file)
	if err != nil {
		return err
	}
	secrets, err := config.ReadPassKeys(c.PassKeys)
	for _, s := range secrets {
		check("oracle", checkOracle(servedAt(c.HTTP).ownURL(), s.Key()))
	}
	return err
}

func servedAt(address string) *exam { return &exam{config: &config.Node{HTTP: address}} }

func checkOracle(url string, key private.Key) func(context.Context) Finding {
	return func(ctx context.Context) Finding {
		if err := blinder.CheckOracle(ctx, url, key); err != nil {
			return found(Bad, "no pass under the key %s: %v", key.ID(), err).fix("start that oracle, with the blinder's file of keys")
		}
		return found(Good, "%s gives true passes under the key %s", url, key.ID())
	}
}

func examineBlinder(file string, check checker) error {
	c, err := config.ReadBlinder(file)
	if err != nil {
		return err
	}
	b, err := node.ReadBlinder(c, slog.Default())
	if err != nil {
		return err
	}
	var keys []private.Key // that the log names
	check("log", func(ctx context.Context) Finding {
		head, _, err := b.ReadHead(ctx)
		if errors.Is(err, private.ErrNoKey) {
			return found(Note, "%v", err)
		} else if err != nil {
			return found(Bad, "%v", err).fix("check servers and roster in the configuration")
		}
		keys = slices.DeleteFunc([]private.Key{head.Key.Key, head.Next.Key}, func(k private.Key) bool { return k == private.Key{} })
		return found(Good, "it shows serial %d of %v", head.Serial, head.Zone)
	})
	for _, key := range keys {
		check("keys", func(context.Context) Finding {
			if private.SecretOf(b.Secrets(), key) == nil {
				return found(Bad, "the log names the key %s, which %s lacks", key.ID(), c.PassKeys).fix("copy that file from another blinder")
			}
			return found(Good, "it has the key %s, which the log names", key.ID())
		})
		for _, url := range c.Oracles {
			check("oracle", checkOracle(url, key))
		}
	}
	check("process", func(ctx context.Context) Finding {
		var s blinder.Status
		if err := servedAt(c.HTTP).status(ctx, &s); err != nil {
			return found(Bad, "the blinder does not answer: %v", err).fix("start it: systemctl start halden-blinder")
		}
		if s.Problem != "" {
			return found(Bad, "%s", s.Problem)
		}
		if err := s.Unready(); err != nil {
			return found(Note, "%v", err)
		}
		return found(Good, "the log shows its %d names", s.Names)
	})
	return nil
}
