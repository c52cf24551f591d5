package orders_test

import (
	"testing"

	"halden.example/halden/internal/protocol/authority/orders"
)

func TestWhichServersAreBelievedIsKeptAndSent(t *testing.T) {
	for _, d := range []orders.SerialDetail{{}, {Replaced: 9}, {Until: 4, Counted: true, Taken: 7}} {
		for _, d.Believed = range []orders.Server{orders.NoServer, orders.ServerAt("b:53"), orders.BothServers, orders.ServerLimit - 1} {
			for _, d.Awaits = range []bool{false, true} {
				want := orders.Serial{Given: true, Resets: 1, SerialDetail: d}
				if kept, err := orders.Parse((&orders.Orders{Serial: want}).Bytes()); err != nil || kept.Serial != want {
					t.Errorf("%+v is kept as %+v: %v", want, kept, err)
				}
				if sent, err := orders.Decode(orders.Encode(&orders.NoteSerial{Serial: want})); err != nil || sent.(*orders.NoteSerial).Serial != want {
					t.Errorf("%+v is sent as %+v: %v", want, sent, err)
				}
			}
		}
	}
}
