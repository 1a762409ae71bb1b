apiVersion: v2
name: gavel
description: A replicated coordinator for two-phase commit and background jobs
type: application
version: 0.4.0
appVersion: "0.4.0"
