package fsm

import (
	"bytes"
	"testing"
)

func TestTheHighestSerialIsInAStateOnlyOnceItIsOrdered(t *testing.T) {
	st, order := New(), Serial{Given: true, Highest: 1<<32 - 1, AsOf: 9, Resets: 2}
	if st.Apply(&SetSerial{Revision: 1, Serial: order}); !bytes.Equal(st.Bytes(), New().Bytes()) || st.later() != nil {
		t.Error("an order for another revision has left a trace")
	}
	st.Apply(&SetSerial{Serial: order})
	if read, err := Parse(st.Bytes()); err != nil || read.Serial != order {
		t.Errorf("the state has lost the order: %v", err)
	}
}
