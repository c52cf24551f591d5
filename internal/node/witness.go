package node

import (
	"context"
	"crypto/ed25519"
	"errors"

	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/deputy"
	"halden.example/halden/internal/ops/metrics"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
)

// A WitnessStatus is what a witness serves at /status.
type WitnessStatus struct {
	Role    string       `json:"role"`
	Name    string       `json:"name"`
	Release wire.Release `json:"release"`
	witness.Status
	deputy.Report
	Transport transport.Stats `json:"transport"`
	Disk      DiskStatus      `json:"disk"`
}

// Measure implements [metrics.Source].
func (s WitnessStatus) Measure(m metrics.Sheet) {
	m.Witness(s.Status)
	m.Deputy(s.Report)
	m.Transport(s.Transport)
	m.Disk(s.Disk.Usage, s.Disk.Free)
}

// RunWitness runs a witness until ctx ends. It tunes the garbage collector, and
// so expects to have the process to itself. It serves what page makes of its status at "/".
func RunWitness(ctx context.Context, c *config.Witness, page func(WitnessStatus) []byte, hooks Hooks) error {
	return againWithLaterRosters(ctx, func(ctx context.Context, stop context.CancelCauseFunc) error {
		return runWitness(ctx, stop, c, page, hooks)
	})
}

func runWitness(ctx context.Context, stop context.CancelCauseFunc, c *config.Witness, page func(WitnessStatus) []byte, hooks Hooks) error {
	secrets, err := config.ReadKeys(&c.Node, config.ReadWitnessKey)
	if err != nil {
		return err
	}
	key := secrets[0]
	machine := witness.Config{Signer: key.Signing, TransportKey: key.Transport, Address: c.Advertise}
	keys := []ed25519.PrivateKey{key.Transport}
	for _, next := range secrets[1:] {
		machine.NextSigner, machine.NextTransportKey = next.Signing, next.Transport
		keys = append(keys, next.Transport)
	}
	if c.AuditLog != "" {
		log := &auditLog{path: c.AuditLog}
		if _, err := log.open(); err != nil {
			return err
		}
		defer log.close()
		machine.Audit = func(r witness.AuditEntry) error { return log.add(r.String() + "\n") }
		machine.AuditRoom = log.checkRoom
	}

	n, err := open(&c.Node, transport.Config{Self: core.Peer(key.Name), Keys: keys}, hooks)
	if err != nil {
		return err
	}
	defer n.close()
	machine.Roster, machine.Later, machine.FS, machine.Replicas = n.roster, n.later, n.fs, n.replicas
	machine.Ledger.Limits, machine.Ledger.Damaged = c.Keep.Limits(), pages.Exit(n.env.Log)
	machine.Ledger.LeastAge = keysLast // for replicas that have all lost their disks
	machine.DraftsRoom = witness.DraftsRoom
	machine.Ledger.Witness = key.Name
	machine.Ledger.Free = func() (int64, error) { return disk.Free(c.Data) }
	if err := migrate.Witness(n.folder, n.env.Log); err != nil {
		return err
	}
	mirror, err := openMirror(c, n.roster, key.Name, n.env.Log)
	if err != nil {
		return err
	} else if mirror != nil {
		defer mirror.Close()
		machine.Mirror = mirror
	}
	err = switchMirror(n.folder, mirror, n.env.Log)
	if errors.Is(err, witness.ErrNotRenewed) {
		n.env.Log.Warn("the witness will sign once its disk takes writes", "error", err)
		machine.MirrorWasMissing = true
	} else if err != nil {
		return err
	}
	if err := heedRestore(c.Data, n.folder); err != nil {
		return err
	}
	later := &laterRoster{config: &c.Node, log: n.env.Log}
	defer later.writes.Wait()
	machine.InOffice = later.keep
	if audit := machine.Audit; audit != nil && n.timeline != nil {
		machine.Audit = func(e witness.AuditEntry) error { n.timeline.Released(e.Number); return audit(e) }
	}
	w, err := witness.New(n.env, machine)
	if err != nil {
		return err
	}
	n.makeReserve()
	n.attach(w, w.Ledger())
	n.exchangeRosters(ctx, stop, w.Ledger(), func() bool { return false }) // it serves on while it is cut off
	go keepHeapSmall(ctx, w.Ledger())
	operator := deputy.New(deputy.Config{Settings: c, Keys: secrets, Witness: w, Do: n.driver.do, Log: n.env.Log})
	stopDeputy := inBackground(ctx, operator.Run)

	status := func() WitnessStatus {
		return WitnessStatus{"witness", key.Name, wire.ReleaseCalled(n.env.Release), w.Status(), operator.Report(), n.transport.Stats(), n.diskStatus(w.Ledger())}
	}
	mux := n.newMux(w.Ready, func() metrics.Source { return status() })
	mux.Handle("GET /{$}", shared(plain(func(ctx context.Context) ([]byte, error) {
		var s WitnessStatus
		if err := n.driver.do(ctx, func() { s = status() }); err != nil {
			return nil, err
		}
		return page(s), nil
	})))
	readapi.Register(mux, readapi.Config{
		Ledger: w.Ledger(), Serving: w.Serving, Sure: w.Sure, Interval: w.Interval, Stranded: w.Stranded, Evidence: w.Evidence, MayHaveSigned: w.MayHaveSigned,
		Want:    func(number uint64) { n.driver.post(func() { w.Want(number) }) },
		Durable: true, Wall: n.env.Clock.Wall, Limits: readapi.WitnessLimits, Archive: c.Keep.Archive, Replica: operator.Replica,
	})
	n.readers = newGuestLimiter(readapi.WitnessLimits)
	err = n.run(ctx, mux, meter(n.listener, 8000))
	stopDeputy()
	return errors.Join(err, w.Close())
}
