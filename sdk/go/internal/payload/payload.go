// Package payload turns values into the bytes that Gavel carries, and back.
package payload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// Encode copies a []byte, and writes anything else as JSON. It refuses a value that would lose its contents.
func Encode(value any) ([]byte, error) {
	if raw, ok := value.([]byte); ok {
		return bytes.Clone(raw), nil
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return encoded, checkWhole(value, encoded)
}

// EncodeResult never fails, since the job's work is done. In place of a result that cannot be kept it puts a note,
// which is not JSON, so that nothing decodes it as the result.
func EncodeResult(result any) (encoded []byte) {
	dropped := func(why any) []byte { return fmt.Appendf(nil, "gavel: result dropped: %.1000s", fmt.Sprint(why)) }
	defer func() {
		// As from the result's own MarshalJSON.
		if panicked := recover(); panicked != nil {
			encoded = dropped(panicked)
		}
	}()
	encoded, err := Encode(result)
	if err != nil {
		return dropped(err)
	} else if len(encoded) > pb.ResultBytes {
		return dropped(fmt.Sprintf("it has %d bytes, and the limit is %d", len(encoded), pb.ResultBytes))
	}
	return encoded
}

// Decode undoes Encode. No bytes at all are the zero value, so that a job can be submitted without a payload.
func Decode[T any](data []byte) (value T, err error) {
	if raw, ok := any(&value).(*[]byte); ok {
		*raw = data
		return value, nil
	} else if len(data) == 0 {
		return value, nil
	} else if !longNumber.Match(data) || !json.Valid(data) {
		err = json.Unmarshal(data, &value)
		return value, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	err = decoder.Decode(&value)
	restoreFloats(reflect.ValueOf(&value))
	return value, err
}

// A float64 holds every integer that has fewer digits.
var longNumber = regexp.MustCompile(`[0-9]{16}`)

// restoreFloats makes a float64 of each json.Number in an interface, as json.Unmarshal would have, unless it is an
// integer beyond 2^53. Those stay as they are, since a rounded id is another id.
// A type that decodes itself is left as it made itself.
func restoreFloats(value reflect.Value) {
	if value.IsValid() && reflect.PointerTo(value.Type()).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		return
	}
	switch value.Kind() {
	case reflect.Interface:
		if number, ok := reflect.TypeAssert[json.Number](value); !ok {
			restoreFloats(value.Elem())
		} else if float, err := number.Float64(); err == nil && !isLongInteger(number) && value.CanSet() {
			value.Set(reflect.ValueOf(float))
		}
	case reflect.Pointer:
		restoreFloats(value.Elem())
	case reflect.Struct:
		for field, inner := range value.Fields() {
			if field.IsExported() || (field.Anonymous && inner.Kind() == reflect.Struct) {
				restoreFloats(inner)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := range value.Len() {
			restoreFloats(value.Index(i))
		}
	case reflect.Map:
		for key, inner := range value.Seq2() {
			// A map's values cannot be changed in place.
			changed := reflect.New(inner.Type()).Elem()
			changed.Set(inner)
			restoreFloats(changed)
			value.SetMapIndex(key, changed)
		}
	}
}

func isLongInteger(number json.Number) bool {
	integer, err := number.Int64()
	return !strings.ContainsAny(string(number), ".eE") && (err != nil || integer > 1<<53 || integer < -1<<53)
}
