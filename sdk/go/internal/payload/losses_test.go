package payload

import (
	"errors"
	"math/big"
	"strings"
	"testing"
	"time"
)

type money struct{ cents int }

type order struct {
	money
	Name string
	Skip money `json:"-"`
}

func TestAValueThatWouldLoseItsContentsIsRefused(t *testing.T) {
	for _, lossy := range []any{
		money{5}, &money{5}, map[string]any{"amount": []money{{5}}}, struct{ money }{money{5}},
		errors.New("no stock"), struct{ Total big.Int }{*big.NewInt(5)}, "\xff", map[string]int{"\xff": 1},
	} {
		if encoded, err := Encode(lossy); err == nil {
			t.Errorf("%#v was written as %s", lossy, encoded)
		}
		if encoded := EncodeResult(lossy); !strings.HasPrefix(string(encoded), "gavel: result dropped") {
			t.Errorf("the result %#v was written as %s", lossy, encoded)
		}
	}
	for _, whole := range []any{
		struct{}{}, map[string]int{}, "{}\ufffd", order{money{5}, "{}", money{5}}, []any{"{}", nil, []byte{255}, time.Now()},
		&struct {
			Total big.Int
			Set   map[string]struct{}
		}{*big.NewInt(5), map[string]struct{}{"a": {}}},
	} {
		if _, err := Encode(whole); err != nil {
			t.Errorf("%#v: %v", whole, err)
		}
	}
}
