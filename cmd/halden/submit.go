package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/submit"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/snapshot"
)

// keyLasts is a little less than the ten minutes for which the authority remembers a key.
const keyLasts = 8 * time.Minute

// statusUnmatched ends a take-down that is published, and has missed something.
const statusUnmatched = 3

type submitFlags struct {
	client                             writeapi.Client
	tokenFile, file, zone, key, serial string
	dryRun, json                       bool
	timeout                            time.Duration

	isAccepted bool              // the zone is a hidden primary's, from "halden primary accept"
	heldBack   *primary.HeldBack // what the gate has then said of that, or nil
}

func init() {
	var f submitFlags
	cmd := &cobra.Command{
		Use:   "submit [EDIT...]",
		Short: "Send a change, or a whole zone, to the authority",
		Long: `Make one atomic change of the edits in the arguments, in --file, or else on the
standard input, one a line:

  ` + strings.ReplaceAll(zone.EditSyntax, "\n", "\n  ") + `

This ends in one of three ways: the change is published; nothing was changed; or
it is not known. Then send it again with the same --key, within ten minutes: it
is published only once. If the authority is busy, this waits and says so.

DNS servers notice a change only by its serial, so the change also advances that,
unless it sets the SOA record itself. In a signed zone it must bring a signed SOA
record, or say --serial keep.

A removal that finds nothing to remove is named. If the change only removes, the
exit status is then 3, though the change is published.

A file and the standard input must end with a newline, or they count as cut short.

An add without a TTL takes that of the name's other records of its type.

With --zone, make the published zone equal to a zone file.

The authority refuses malformed records, a CNAME beside other data and too large a
zone. Without --force it also refuses what DNS servers would not load, to break
a signed zone, or to harm over a tenth of the delegations. A change that is
refused changes nothing.`,
		Example: `  halden submit --server http://127.0.0.1:8080 --token-file token \
    'replace example. 3600 NS a.nic.example.' 'remove b.nic.example.'
  halden submit --server http://127.0.0.1:8080 --zone root.zone --dry-run`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	listVar(flags, &f.client.Servers, "server", "the `URL` of a replica (required; may be repeated)")
	flags.StringVar(&f.tokenFile, "token-file", "", "the `file` of a token (required, except for a dry run)")
	addPlainHTTP(cmd, &f.client)
	flags.StringVar(&f.file, "file", "", "a `file` of edits")
	flags.StringVar(&f.zone, "zone", "", "a zone `file` to publish whole")
	flags.StringVar(&f.key, "key", "", "the idempotency key (default a random one)")
	// With "advance", a signed zone's serial rises too; with "keep", a zone goes out under a serial that is not higher. Both
	// are off: the first breaks the SOA's signature, so that halden resolver holds the zone back, and DNS servers do not notice
	// the second. Give the first only if the zone's readers check no signatures, and the second to put an earlier zone back
	// as it was. The gains were not measured. See journal/who-raises-the-serial.md.
	flags.StringVar(&f.serial, "serial", "auto", `"auto"; "keep" to take the serial as it is; "advance", with --force, even in a signed zone, which halden resolver then holds back`)
	// Off by default: [writeapi.Client.Force] says why, and when to give it.
	flags.BoolVar(&f.client.Force, "force", false, "send it even if it breaks the zone's signatures, or removes many delegations")
	flags.Bool("wait", true, "has no effect, since every change is waited for")
	flags.MarkHidden("wait")
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the difference, and send nothing")
	flags.BoolVar(&f.json, "json", false, "print the receipt as JSON")
	flags.DurationVar(&f.timeout, "timeout", time.Minute, "how long to keep trying")
	cmd.MarkFlagRequired("server")
	cmd.MarkFlagsMutuallyExclusive("zone", "file")
	cmd.MarkFlagsMutuallyExclusive("zone", "key")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "json")
	root.AddCommand(cmd)
}

func (f *submitFlags) run(cmd *cobra.Command, args []string) (err error) {
	switch {
	case !slices.Contains([]string{"auto", "keep", "advance"}, f.serial):
		return fmt.Errorf("--serial takes auto, keep or advance, not %q", f.serial)
	case len(args) > 0 && f.zone+f.file != "":
		return errors.New("give either edits as arguments or a file, not both")
	case f.zone != "" && f.serial == "advance":
		return errors.New("a zone is published unchanged: raise the serial in its file")
	case f.tokenFile != "":
		if f.client.Token, err = config.ReadToken(f.tokenFile); err != nil {
			return err
		}
	case !f.dryRun:
		return errors.New("a change needs the authority's token: name its file with --token-file")
	}
	f.client.Waiting = func(b *writeapi.Busy) {
		warn(cmd, fmt.Sprintf("%s; trying again in %.1f s", b.Reason, b.Wait.Seconds()))
	}
	if err := f.client.CheckServers(); err != nil {
		return err
	}
	if f.zone != "" {
		return f.sendZone(cmd)
	}
	edits, err := f.readEdits(cmd.InOrStdin(), args)
	if err != nil {
		return err
	}
	return f.sendEdits(cmd, edits)
}

func (f *submitFlags) readEdits(in io.Reader, args []string) ([]snapshot.Edit, error) {
	switch {
	case len(args) > 0 && !strings.ContainsAny(args[0], " \t"): // one edit, without quotes
		if lostQuotes(args) {
			return nil, errors.New(`a word is empty, or the shell has taken the quotes off a string: put single quotes around the whole edit, as in 'add a. TXT "b c"'`)
		}
		in = strings.NewReader(strings.Join(args, " "))
	case len(args) > 0:
		in = strings.NewReader(strings.Join(args, "\n"))
	case f.file != "" && f.file != "-":
		file, err := os.Open(f.file)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = zone.Whole(file)
	default:
		in = zone.Whole(in)
	}
	edits, err := zone.ParseOpenEdits(in)
	if err == nil && len(edits) == 0 {
		err = errors.New(`there are no edits: see "halden submit --help"`)
	}
	return edits, err
}

// lostQuotes reports whether an argument might not be read as it stands: if it is empty, has a character with a meaning of
// its own outside quotes, or would be split where a record may have any number of strings.
func lostQuotes(args []string) bool {
	form := words
	for i, arg := range args {
		if i == 1 && escapedName.MatchString(arg) {
			continue
		} else if !form.MatchString(arg) {
			return true
		}
		if i > 1 && typesOfStrings.MatchString(arg) {
			form = oneWordOrStrings
		}
	}
	return false
}

const bareWord, quotedWord = `(\\#|[^\s;()"\\]+)`, `"(\\.|[^"\\\n])*"`

var (
	anyWord          = `(` + bareWord + `|([\w-]+=)?` + quotedWord + `)`
	words            = regexp.MustCompile(`^` + anyWord + `([ \t]+` + anyWord + `)*$`)
	oneWordOrStrings = regexp.MustCompile(`^(` + bareWord + `|` + quotedWord + `([ \t]+` + quotedWord + `)*)$`)
	escapedName      = regexp.MustCompile(`^(\\.|[^\s;()"\\])+$`)
	typesOfStrings   = regexp.MustCompile(`(?i)(^|\s)(TXT|SPF|AVC|NINFO|RESINFO|WALLET|ISDN|TYPE0*(16|99|258|56|261|262|20))$`)
)

func (f *submitFlags) sendEdits(cmd *cobra.Command, edits []snapshot.Edit) (err error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
	defer cancel()
	var otherwise []snapshot.Edit
	if f.serial != "keep" && !submit.SetsSerial(edits) {
		if edits, otherwise, err = f.withSerial(ctx, cmd.ErrOrStderr(), edits); err != nil {
			return err
		}
	}
	if f.dryRun {
		published, err := f.settleTTLs(ctx, edits)
		if err != nil {
			return err
		}
		next, err := zone.Apply(published, edits)
		if err != nil {
			return err
		}
		f.warnOfGate(cmd, published, edits)
		warn(cmd, zone.UnmatchedWarning(zone.Unmatched(published, edits)))
		return submit.WriteDifference(cmd.OutOrStdout(), published, next)
	}
	if f.key == "" {
		f.key = rand.Text()
	}
	began := time.Now()
	receipt, err := f.client.Submit(ctx, f.key, edits)
	if r, ok := errors.AsType[*writeapi.Refusal](err); ok && strings.Contains(r.Error(), gate.ErrOpenTTL.Error()) {
		if _, err := f.settleTTLs(ctx, edits); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		receipt, err = f.client.Submit(ctx, f.key, edits)
	}
	if r, ok := errors.AsType[*writeapi.Refusal](err); ok && r.Status == http.StatusConflict && otherwise != nil {
		receipt, err = f.client.Submit(ctx, f.key, otherwise) // the key is taken, so this only asks by what
	}
	if r, ok := errors.AsType[*writeapi.Refusal](err); ok && r.Status == http.StatusConflict {
		if filled, unread := submit.FilledIn(ctx, &f.client, f.key, edits, otherwise); unread != nil {
			return fmt.Errorf("a change with the key %q is published, and it is not known whether it is this one: %w", f.key, unread)
		} else if filled != nil {
			receipt, err = f.client.Submit(ctx, f.key, filled)
		}
	}
	if _, refused := errors.AsType[*writeapi.Refusal](err); refused {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if err != nil && (time.Since(began) > keyLasts || strings.Contains(err.Error(), authority.ErrKeyTooOld.Error())) {
		return fmt.Errorf("the change may or may not be made, and its key %q may be forgotten by now: look at the zone before you send it again: %w", f.key, err)
	} else if err != nil {
		return fmt.Errorf("the change may or may not be made; it is safe to send it again with --key %q: %w", f.key, err)
	}
	warn(cmd, receipt.Warning)
	err = show(cmd.OutOrStdout(), f.json, submitted(receipt))
	if err == nil && len(receipt.Unmatched) > 0 && submit.OnlyRemoves(edits) {
		err = exitError{statusUnmatched, errors.New("a removal removed nothing, so what you meant may still be in the zone")}
	}
	return err
}

// settleTTLs fills in the TTLs that edits leave open, from the published zone, and returns that zone.
func (f *submitFlags) settleTTLs(ctx context.Context, edits []snapshot.Edit) (*snapshot.Snapshot, error) {
	read, err := submit.Published(ctx, &f.client)
	if err != nil {
		return nil, err
	}
	published, _, err := read(ctx)
	if err == nil {
		zone.SettleTTLs(published, edits)
	}
	return published, err
}

// withSerial adds an edit that advances the serial, unless that would break a signature. The zone may have been signed,
// or not, when the same command was run before. If that makes a difference, other is what the command made then.
func (f *submitFlags) withSerial(ctx context.Context, warnings io.Writer, edits []snapshot.Edit) (now, other []snapshot.Edit, err error) {
	apex, err := submit.FindApex(ctx, &f.client, edits[0].Name)
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was sent: %w", err)
	}
	advancing := append(slices.Clip(edits), snapshot.Edit{Op: snapshot.Advance, Name: apex.Name})
	switch {
	case f.serial == "advance":
		return advancing, nil, nil
	case apex.Signed:
		f.client.OpenSerial = true // so the authority refuses the change, unless it is forced or is a repeat
		fmt.Fprintln(warnings, "halden: the zone is signed, so its serial stays as it is, and DNS servers would see this change only",
			"with the next. Send a signed SOA record with the change.")
		return edits, advancing, nil
	}
	return advancing, edits, nil
}

func (f *submitFlags) sendZone(cmd *cobra.Command) error {
	publishedName := func() (snapshot.Name, error) {
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		return submit.ZoneName(ctx, &f.client)
	}
	loaded, err := zone.LoadVersion(publishedName, f.zone, f.client.Force, func(progress string) { fmt.Fprintln(os.Stderr, progress) })
	if err != nil {
		return err
	}
	return f.sendVersion(cmd, loaded)
}

// sendVersion makes the published zone equal to a whole one.
func (f *submitFlags) sendVersion(cmd *cobra.Command, loaded *snapshot.Snapshot) error {
	target, err := zone.Publishable(loaded, nil)
	if err != nil {
		return err
	} else if target != loaded && loaded.CheckWithin(snapshot.MaxLimit) != nil {
		warn(cmd, "the zone has a DS record with a digest of the wrong length, or a CNAME record beside an NSEC3 record. It is set aside, so validators fail for that name")
	} else if target != loaded {
		warn(cmd, "the zone has NSEC or NSEC3 records that are not in its chain. They are left out, since DNS servers would deny names by them")
	}
	apex, err := zone.Apex(target)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
	defer cancel()
	read, err := submit.Published(ctx, &f.client)
	if err != nil {
		return err
	}
	allow := func(published *snapshot.Snapshot) error {
		switch err := primary.CheckSerial(published, target, apex); {
		case err == nil, f.serial == "keep", f.heldBack.MayRenumber(target):
		case f.isAccepted:
			return err
		default:
			return fmt.Errorf("%w (--serial keep sends it all the same)", err)
		}
		if err := zone.CheckForKnot(published, target); err != nil && !f.client.Force && !f.isAccepted { // the gate spares a whole zone that
			return fmt.Errorf("%w; if this is meant, send it with --force", err)
		}
		return nil
	}
	warn(cmd, zone.ExpiryWarning(zone.Expiry(target), time.Now()))
	if f.dryRun {
		published, _, err := read(ctx)
		if err == nil {
			err = submit.WriteDifference(cmd.OutOrStdout(), published, target)
		}
		if err != nil || published.Root() == target.Root() {
			return err
		}
		if f.heldBack != nil {
			warn(cmd, fmt.Sprintf("the gate holds back serial %d: %s", f.heldBack.Serial, f.heldBack.Reason))
		}
		if f.heldBack == nil || f.heldBack.Serial != zone.SOA(apex, target.Lookup(apex)).Serial {
			f.warnOfGate(cmd, published, snapshot.Diff(published, target))
		}
		return allow(published)
	}
	var number uint64
	if to := (primary.Authority{Published: read, Writer: &f.client}); f.heldBack.MayRenumber(target) {
		number, err = primary.PublishRenumbered(ctx, to, target)
	} else {
		number, err = primary.Publish(ctx, to, target, allow)
	}
	if _, refused := errors.AsType[*writeapi.Refusal](err); refused {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w\nA large zone can need a longer --timeout. On the leader, \"halden status\" shows what it waits for", err)
	} else if err != nil {
		return err
	}
	return show(cmd.OutOrStdout(), f.json, zoneSubmitted{apex.String(), zone.SOA(apex, target.Lookup(apex)).Serial, number})
}

// warnOfGate is for a dry run. It only warns, since the authority may have another policy.
func (f *submitFlags) warnOfGate(cmd *cobra.Command, published *snapshot.Snapshot, edits []snapshot.Edit) {
	policy := gate.Policy{Off: f.client.Force}.Within(snapshot.MaxLimit) // only the authority knows the log's
	if f.zone != "" {
		policy = policy.ForWholeZones()
	}
	if err := policy.CheckAt(time.Now(), published, snapshot.AppendChange(nil, snapshot.Change{Edits: edits})); err != nil {
		warn(cmd, "by default the authority refuses this: "+err.Error())
	}
}

func warn(cmd *cobra.Command, warning string) {
	if warning != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), "halden: warning:", warning)
	}
}

type submitted writeapi.Receipt

func (s submitted) String() string {
	return fmt.Sprintf("change %s is published in statement %d", s.Key, s.Number)
}

type zoneSubmitted struct {
	Zone   string `json:"zone"`
	Serial uint32 `json:"serial"`
	Number uint64 `json:"number,omitempty"`
}

func (s zoneSubmitted) String() string {
	if s.Number == 0 {
		return fmt.Sprintf("zone %s with serial %d is published already", s.Zone, s.Serial)
	}
	return fmt.Sprintf("zone %s with serial %d is published in statement %d", s.Zone, s.Serial, s.Number)
}
