package reader_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

func lookUp(t *testing.T, r *reader.Reader, c *client.Client, text string) (records []snapshot.Record, err error) {
	_, err = r.Read(t.Context(), c, func(z *reader.Zone) (err error) {
		records, err = z.Records(testnet.Must(snapshot.ParseName(text)))
		return err
	})
	return records, err
}

func TestAbsentNamesDisplaceNoPassOfOneThatExists(t *testing.T) {
	registry := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0)
	config := reader.Config{Oracle: &private.Oracle{URLs: []string{registry.Oracle}}, Store: client.Folder(t.TempDir()), Room: 40}
	r, c := testnet.Must(reader.New(config)), registry.Client()
	testnet.Must(lookUp(t, r, c, "bank.test"))
	for i := range 150 {
		testnet.Must(lookUp(t, r, c, fmt.Sprintf("junk%d.test", i)))
	}
	testnet.Must(0, r.Save())
	registry.SetOracle(http.NotFoundHandler())
	r = testnet.Must(reader.New(config))
	if records, err := lookUp(t, r, c, "bank.test"); len(records) != 1 || r.Kept() != 2+4 {
		t.Errorf("%v, %v, with %d passes", records, err, r.Kept())
	}
}

func TestAnOracleThatRationsIsAskedAgain(t *testing.T) {
	registry := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0)
	var requests atomic.Int64
	registry.SetOracle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) <= 3 {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		testprivate.Handler(registry.Keys...).ServeHTTP(w, r)
	}))
	if records, err := lookUp(t, registry.Reader(nil), registry.Client(), "bank.test"); len(records) != 1 {
		t.Error(records, err)
	}
}

// To forget the keys would be to trust whichever comes next.
func TestADamagedMemoryOfKeysIsNotTakenForNone(t *testing.T) {
	registry, store := testprivate.NewRegistry(t, testprivate.Zone(), 0), client.Folder(t.TempDir())
	r := registry.Reader(store)
	testnet.Must(lookUp(t, r, registry.Client(), "test"))
	testnet.Must(0, r.Save())
	registry.Show(testprivate.Blind(t, registry.Clear, testprivate.Secret(2)))
	testnet.Must(0, store.Save("passes", []byte("damaged")))
	if _, err := lookUp(t, registry.Reader(store), registry.Client(), "test"); !errors.Is(err, private.ErrUnannounced) {
		t.Errorf("under another key: %v", err)
	}
	testnet.Must(0, store.Save("pass-keys", testnet.Must(store.Load("pass-keys"))[1:]))
	if _, err := reader.New(reader.Config{Store: store}); err == nil {
		t.Error("the damaged file was taken")
	}
}

// One lookup reads two statements. The first has the key that the reader was told of, and backdates an announcement.
func TestABackdatedAnnouncementDoesNotUndoTheFirstKey(t *testing.T) {
	registry, next := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), testprivate.Secret(2)
	registry.SetOracle(testprivate.Handler(registry.Keys[0], next))
	registry.Head.Next = private.DatedKey{Key: next.Key(), Announced: time.Unix(1, 0)}
	lookUpAcrossSwitch := func(firstKey string) (records []snapshot.Record, err error) {
		registry.Publish()
		r := testnet.Must(reader.New(reader.Config{Oracle: &private.Oracle{URLs: []string{registry.Oracle}}, FirstKey: firstKey}))
		_, err = r.Read(t.Context(), registry.Client(), func(*reader.Zone) error { return nil })
		if err != nil {
			return nil, err
		}
		registry.Show(testprivate.Blind(t, testprivate.Zone("bank NS ns.thief."), next))
		return lookUp(t, r, registry.Client(), "bank.test")
	}
	first := registry.Head.Key.Key.ID()
	if records, err := lookUpAcrossSwitch(first); !errors.Is(err, private.ErrUnannounced) {
		t.Errorf("told of one key, it gives %v, %v", records, err)
	}
	if records, err := lookUpAcrossSwitch(first + "," + next.Key().ID()); len(records) != 1 || err != nil {
		t.Errorf("told of both keys, it gives %v, %v", records, err)
	}
}
