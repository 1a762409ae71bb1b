package payload

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"unicode/utf8"
)

// checkWhole fails if encoding/json has silently lost some of the value: a struct that has only unexported fields, such
// as an error, or bytes of a string that are not UTF-8.
func checkWhole(value any, encoded []byte) error {
	if !bytes.Contains(encoded, []byte("{}")) && !bytes.Contains(encoded, []byte(`\ufffd`)) {
		return nil
	}
	return findLoss(reflect.ValueOf(value), map[visit]bool{})
}

// A visit keeps the search out of cycles, which can lie in fields that encoding/json has left out for their names.
type visit struct {
	address uintptr
	length  int
	kind    reflect.Type
}

func findLoss(value reflect.Value, visited map[visit]bool) error {
	if !value.IsValid() || encodesItself(value) {
		return nil
	}
	if kind := value.Kind(); kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice {
		this := visit{address: value.Pointer(), kind: value.Type()}
		if kind == reflect.Slice {
			this.length = value.Len()
		}
		if visited[this] {
			return nil
		}
		visited[this] = true
	}
	switch value.Kind() {
	case reflect.String:
		if !utf8.ValidString(value.String()) {
			return errors.New("a string is not UTF-8, which JSON cannot hold; make it a []byte")
		}
	case reflect.Interface, reflect.Pointer:
		return findLoss(value.Elem(), visited)
	case reflect.Slice, reflect.Array:
		for i := 0; i < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; i++ {
			if err := findLoss(value.Index(i), visited); err != nil {
				return err
			}
		}
	case reflect.Map:
		for key, member := range value.Seq2() {
			if err := errors.Join(findLoss(key, visited), findLoss(member, visited)); err != nil {
				return err
			}
		}
	case reflect.Struct:
		isShown, isHidden, err := searchFields(value, visited)
		if err == nil && isHidden && !isShown {
			return fmt.Errorf("a %v would be written as {}; export its fields, or give it a MarshalJSON", value.Type())
		}
		return err
	}
	return nil
}

// searchFields also reports whether JSON has a place for any field, and whether an unexported one holds anything.
func searchFields(value reflect.Value, visited map[visit]bool) (isShown, isHidden bool, err error) {
	for field, inner := range value.Fields() {
		switch tag, embedded := field.Tag.Get("json"), reflect.Indirect(inner); {
		case tag == "-":
		case field.Anonymous && tag == "" && embedded.Kind() == reflect.Struct && embedded.Type() != value.Type():
			shown, hidden, err := searchFields(embedded, visited)
			if err != nil {
				return false, false, err
			}
			isShown, isHidden = isShown || shown, isHidden || hidden
		case field.IsExported():
			if isShown, err = true, findLoss(inner, visited); err != nil {
				return false, false, err
			}
		default:
			isHidden = isHidden || !inner.IsZero()
		}
	}
	return isShown, isHidden, nil
}

// encodesItself follows encoding/json, which finds a pointer's methods only where it can take the address.
func encodesItself(value reflect.Value) bool {
	kind := value.Type()
	if value.CanAddr() && kind.Kind() != reflect.Pointer && kind.Kind() != reflect.Interface {
		kind = reflect.PointerTo(kind)
	}
	return kind.Implements(reflect.TypeFor[json.Marshaler]()) || kind.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}
