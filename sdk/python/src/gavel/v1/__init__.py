"""The protocol's messages, which sdk/generate makes from proto/."""
