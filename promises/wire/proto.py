"""Protobuf messages as dictionaries, by the definitions in proto/. Enums are lower-case words, as over HTTP."""

import re
from collections import namedtuple
from pathlib import Path

Field = namedtuple("Field", "name number type repeated optional")
ZEROES = {"string": "", "bytes": b"", "bool": False, "uint32": 0, "uint64": 0, "int32": 0, "fixed64": 0}
STATEMENT = re.compile(r"(message|enum|oneof|service) (\w+) \{|\}|(?:(repeated|optional) )?(?:(\w+) )?(\w+) = (\d+);")
FIELDS, ENUMS = {}, {}


def _define(path):
    scopes = []
    for match in STATEMENT.finditer(re.sub(r"//.*", "", path.read_text())):
        opens, scope, label, type_, name, number = match.groups()
        if opens:
            scopes.append((opens, scope))
            if opens != "oneof":
                (ENUMS if opens == "enum" else FIELDS)[scope] = {}
        elif not name:
            scopes.pop()
        elif scopes[-1][0] == "enum":
            prefix_words = len(re.findall("[A-Z]", scopes[-1][1]))
            ENUMS[scopes[-1][1]][int(number)] = name.split("_", prefix_words)[-1].lower()
        else:
            in_oneof = scopes[-1][0] == "oneof"
            field = Field(name, int(number), type_, label == "repeated", in_oneof or label == "optional")
            FIELDS[scopes[-2 if in_oneof else -1][1]][field.number] = field


# Nested names are flattened, so the files that matter most come last and win.
for _name in "gavel", "link", "types", "exchange":
    _define(Path(__file__).parents[2] / f"proto/gavel/v1/{_name}.proto")
BY_NAME = {message: {field.name: field for field in fields.values()} for message, fields in FIELDS.items()}


def _varint(value):
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    out.append(value)
    return out


def _read_varint(data, at):
    value = shift = 0
    while True:
        byte = data[at]
        value |= (byte & 127) << shift
        at, shift = at + 1, shift + 7
        if byte < 128:
            return value, at


def encode(message, values):
    out = bytearray()
    for name, given in values.items():
        # A number stands for a field that proto/ does not have.
        field = Field(name, name, "uint64", False, False) if isinstance(name, int) else BY_NAME[message][name]
        for value in given if field.repeated else [given]:
            if field.type in ENUMS:
                value = next(number for number, word in ENUMS[field.type].items() if word == value)
            if field.type == "fixed64":
                out += _varint(field.number << 3 | 1) + value.to_bytes(8, "little")
                continue
            if isinstance(value, int):
                out += _varint(field.number << 3) + _varint(int(value))
                continue
            if field.type != "bytes":
                value = value.encode() if field.type == "string" else encode(field.type, value)
            out += _varint(field.number << 3 | 2) + _varint(len(value)) + value
    return bytes(out)


def _values(type_, raw):
    if isinstance(raw, int):
        return [ENUMS[type_][raw] if type_ in ENUMS else bool(raw) if type_ == "bool" else raw]
    if type_ in FIELDS:
        return [decode(type_, raw)]
    if type_ in ("string", "bytes"):
        return [raw.decode() if type_ == "string" else raw]
    packed, at = [], 0
    while at < len(raw):
        value, at = _read_varint(raw, at)
        packed.append(value)
    return packed


def decode(message, data):
    fields, out, at = FIELDS[message], {}, 0
    for field in fields.values():
        if field.repeated:
            out[field.name] = []
        elif field.type in ZEROES and not field.optional:
            out[field.name] = ZEROES[field.type]
    while at < len(data):
        tag, at = _read_varint(data, at)
        if tag & 7 == 1:
            raw, at = int.from_bytes(data[at : at + 8], "little"), at + 8
        else:
            raw, at = _read_varint(data, at)
        if tag & 7 == 2:
            raw, at = data[at : at + raw], at + raw
        if field := fields.get(tag >> 3):
            values = _values(field.type, raw)
            out[field.name] = out[field.name] + values if field.repeated else values[0]
    return out
