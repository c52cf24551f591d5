package node

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/metrics"
	"halden.example/halden/internal/ops/registrar"
	"halden.example/halden/internal/ops/statuspage"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/pages"
)

// A ReplicaStatus is what a replica serves at /status.
type ReplicaStatus struct {
	Role string    `json:"role"`
	Name core.Peer `json:"name"`
	authority.Status
	Transport transport.Stats `json:"transport"`
	Disk      DiskStatus      `json:"disk"`
	Primary   *primary.Status `json:"primary,omitempty"` // nil unless it follows a hidden primary
}

// Measure implements [metrics.Source].
func (s ReplicaStatus) Measure(m metrics.Sheet) {
	m.Replica(s.Status)
	m.Primary(s.Primary)
	m.Transport(s.Transport)
	m.Disk(s.Disk.Usage, s.Disk.Free)
}

// A watchedReplica is a replica with its status page and its desk for applications, which have messages of their own.
type watchedReplica struct {
	*authority.Replica
	page *statuspage.Page
	desk *application.Desk
}

func (r watchedReplica) Receive(from core.Peer, m wire.Message) {
	if !r.page.Receive(from, m) && !r.desk.Receive(from, m) {
		r.Replica.Receive(from, m)
	}
}

// RunReplica runs a replica of the authority until ctx ends.
func RunReplica(ctx context.Context, c *config.Replica, hooks Hooks) error {
	return againWithLaterRosters(ctx, func(ctx context.Context, stop context.CancelCauseFunc) error { return runReplica(ctx, stop, c, hooks) })
}

func runReplica(ctx context.Context, stop context.CancelCauseFunc, c *config.Replica, hooks Hooks) error {
	machine, err := replicaConfig(c)
	if err != nil {
		return err
	}
	identity := transport.Config{Self: core.Replica(c.Advertise), Authority: []crypto.Signer{machine.Key}}
	if machine.NextKey != nil {
		identity.Authority = append(identity.Authority, machine.NextKey)
	}
	if machine.Theft != nil {
		identity.SoleVoucher = machine.Theft.AuthorityKey()
	}

	n, err := open(&c.Node, identity, hooks)
	if err != nil {
		return err
	}
	defer n.close()
	token := config.WatchToken(c.Token, n.env.Log)
	listeners := []net.Listener{n.listener}
	if c.HTTPS.Listen != "" {
		secure, err := listenTLS(c.HTTPS, n.env.Log)
		if err != nil {
			return err
		}
		defer secure.Close()
		listeners = append(listeners, secure)
	}
	machine.Roster, machine.Later, machine.FS, machine.Replicas = n.roster, n.later, n.fs, n.replicas
	machine.Ledger.Limits, machine.Ledger.Damaged = c.Keep.Limits(), pages.Exit(n.env.Log)
	if mirror := openReplicaMirror(n.roster, string(n.env.Self), n.env.Log); mirror != nil {
		defer mirror.Close()
		machine.Mirror = mirror
	}
	if c.Zone != "" {
		machine.Zone = func() ([]byte, error) {
			first, err := zone.LoadFileSaying(c.Zone, func(progress string) { n.env.Log.Info(progress) })
			if err != nil {
				return nil, err
			}
			return zone.FirstChanges(first), nil
		}
	}
	var noZone error
	machine.NoZone = func(err error) { noZone = err }
	if err := migrate.Replica(n.folder, n.env.Clock.Wall(), c.Interval, n.env.Rand.Uint64); err != nil {
		return err
	}
	r, err := authority.New(n.env, machine)
	if err != nil {
		return err
	}
	ctx, unbegun := n.unlessUnbegun(ctx, r, noZone)
	n.makeReserve()
	go LimitGarbage(ctx, 256<<20)
	n.exchangeRosters(ctx, stop, r.Ledger(), r.Serving)
	// What has gathered must be in before the machine's next deadline is judged.
	do := func(ctx context.Context, f func()) error { return n.driver.do(ctx, f) }
	writes := writeapi.Server{Token: token, Log: n.env.Log, Replica: r, Do: do, Limit: r.Limit, Primaries: [2]string{c.Primary.Address, c.Primary.Standby}}
	follower, err := n.openPrimary(c.Primary, writes)
	if err != nil {
		return err
	}
	page := statuspage.New(statuspage.Config{
		Self: n.env.Self, Replica: r, Send: n.env.Net.Send,
		Do: do, Primary: follower.Status,
		Ailments: func(view tree.View) registrar.Ailments { return registrar.AilmentsAt(r, view) },
	})
	desk := application.OpenDesk(application.DeskConfig{
		File: filepath.Join(c.Data, "applications"), Self: n.env.Self, Replica: r, Do: do, Send: n.env.Net.Send, Log: n.env.Log,
	})
	n.attach(watchedReplica{r, page, desk}, r.Ledger())
	defer inBackground(ctx, desk.Run)()
	defer n.follow(follower)()
	if c.Keep.Archive != "" {
		go n.refillerOf(r, c.Keep.Archive).run(ctx)
	}

	mux := n.newMux(r.Current, func() metrics.Source {
		return ReplicaStatus{"authority", n.env.Self, r.Status(), n.transport.Stats(), n.diskStatus(r.Ledger()), follower.Status()}
	})
	readapi.Register(mux, readapi.Config{
		Ledger: r.Ledger(), Serving: r.CaughtUp, Stranded: r.Stranded, Held: r.Held, Current: r.Current, Evidence: r.Evidence, Published: r.Published, Full: r.Full(),
		Want: func(number uint64) { n.driver.post(func() { r.Want(number) }) },
		Wall: n.env.Clock.Wall, ConfirmHead: writes.ConfirmHead, Limits: readapi.ReplicaLimits, Archive: c.Keep.Archive,
	})
	mux.Handle("GET /releases", n.asJSON(func() any { return r.Runners() }))
	page.Register(mux)
	writeapi.Register(mux, writes, append(desk.Routes(), follower.Route(), writeapi.Route{Pattern: "GET /ailments", Guarded: true, Handle: page.Health})...)
	n.readers = newReaderLimiter(readapi.ReplicaLimits.Connections(), readerRequests, writes.Authorized)
	err = n.run(ctx, mux, listeners...)
	return errors.Join(err, unbegun(), r.Ledger().Close())
}

func listenTLS(c config.HTTPS, log *slog.Logger) (net.Listener, error) {
	settings, err := c.Watch(log)
	if err != nil {
		return nil, err
	}
	l, err := (&net.ListenConfig{Control: limitUnsent}).Listen(context.Background(), "tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for clients with TLS: %w", err)
	}
	return tls.NewListener(l, settings), nil
}

// keysLast is how long a repeated change gets its first receipt. After a start, a leader
// takes no change until it has read back the statements of that time.
const keysLast = 10 * time.Minute

// replicaConfig reads the files that c names for the machine.
func replicaConfig(c *config.Replica) (m authority.Config, err error) {
	m.Interval, m.Rebuild, m.Policy = c.Interval, c.Rebuild, c.Policy.Replaying(c.Replay)
	m.Limit, m.Ledger.LeastAge = c.Limit(), keysLast
	if m.Converter, err = migrate.ParseOldOrders(c.Orders); err != nil {
		return m, err
	}
	keys, err := config.ReadKeys(&c.Node, config.ReadAuthoritySigner)
	if err != nil {
		return m, err
	}
	if m.Key = keys[0]; len(keys) > 1 {
		m.NextKey = keys[1]
		m.Theft, err = config.ReadTheft(c.NextKeyFile())
	}
	return m, err
}
