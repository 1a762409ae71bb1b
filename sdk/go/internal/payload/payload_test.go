package payload

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
)

func TestLongIntegersKeepEveryDigitAndOtherNumbersStayFloats(t *testing.T) {
	type inner struct{ Embedded any }
	type order struct {
		inner
		Typed int64
		Kept  json.Number
		Loose map[string]any
		List  *[]any
	}
	const long = json.Number("9007199254740993123")
	got, err := Decode[order]([]byte(`{"Embedded": 1, "Typed": 9007199254740993123, "Kept": 2,
		"Loose": {"id": 9007199254740993123, "n": 3, "deep": [{"id": -9007199254740993, "x": 0.5}], "none": null},
		"List": [9007199254740992, 18446744073709551615]}`))
	deep := []any{map[string]any{"id": json.Number("-9007199254740993"), "x": 0.5}}
	want := order{
		inner{1.0}, 9007199254740993123, "2", map[string]any{"id": long, "n": 3.0, "deep": deep, "none": nil},
		&[]any{9007199254740992.0, json.Number("18446744073709551615")},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %#v, %v", got, err)
	}
	if bare, _ := Decode[any]([]byte(long)); bare != long {
		t.Fatalf("got %#v", bare)
	}
	if _, err := Decode[any]([]byte(long + " and more")); err == nil {
		t.Fatal("what follows the value was ignored")
	}
}

// exact is what a program wrote for itself to keep its numbers whole.
type exact struct{ Fields map[string]any }

func (e *exact) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode(&e.Fields)
}

func TestATypeThatDecodesItselfIsLeftAsItMadeItself(t *testing.T) {
	const text = `{"price": 0.1234567890123456789, "count": 1}`
	want := exact{map[string]any{"price": json.Number("0.1234567890123456789"), "count": json.Number("1")}}
	if got, err := Decode[exact]([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %#v, %v", got, err)
	}
	got, err := Decode[map[string]*exact]([]byte(`{"line": ` + text + `}`))
	if err != nil || !reflect.DeepEqual(*got["line"], want) {
		t.Fatalf("got %#v, %v", got["line"], err)
	}
}
