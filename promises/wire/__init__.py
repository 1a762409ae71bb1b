"""Just enough HTTP/1.1, HTTP/2 and protobuf to talk to Gavel with the standard library, sharing no code with its SDKs."""
