"""What every incident runs on: machines, a cluster, and programs that use the SDKs."""
