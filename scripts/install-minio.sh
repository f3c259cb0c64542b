#!/usr/bin/env bash
# Installs conda-forge's MinIO server as build/minio/bin/minio. The S3 tests start it on loopback.
source "$(dirname "$0")/common.sh"

[[ -x build/minio/bin/minio ]] && exit
if ! command -v micromamba >/dev/null; then
  echo "Cannot install MinIO: micromamba is not on PATH." >&2
  exit 1
fi
micromamba create --yes --quiet --prefix "$PWD/build/minio" --channel conda-forge minio-server
