#!/usr/bin/env bash
# Usage: benchmarks/fleet/run_host.sh HOSTS HOST_INDEX STORE_COUNT STORE_DIRECTORY EMULATE_ARGUMENT...
# Runs one host's part of a distributed emulation, as root on a disposable host of a private network: it edits /etc/hosts.
# HOSTS is separated by commas. Each of the first STORE_COUNT hosts serves one bucket with its own MinIO, so that no byte is
# erasure-coded. Give every host the same AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
source "$(dirname "$0")/../../scripts/common.sh"

IFS=, read -ra hosts <<<"$1"
readonly host_index=$2 store_count=$3 store_directory=$4
store_options=()
other_entries=$(sed '/ shard[0-9]*\.s3\.test$/d' /etc/hosts) # An earlier run's entries would take precedence.
echo "$other_entries" >/etc/hosts
for ((index = 0; index < store_count; ++index)); do
  name=shard$index.s3.test
  address=$("$PYTHON" -S -c 'import socket, sys; print(socket.gethostbyname(sys.argv[1]))' "${hosts[index]}")
  echo "$address $name" >>/etc/hosts
  store_options+=(--store "s3://shard$index/fleet")
done
if ((host_index < store_count)); then
  mkdir -p "$store_directory/shard$host_index"
  MINIO_DOMAIN=s3.test MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off \
    MINIO_BROWSER=off "${MINIO_BINARY:-build/minio/bin/minio}" server --quiet --address :9000 "$store_directory" &
  echo "MinIO is process $!. Stop it only after all hosts have finished, because their checks read from it."
fi
sleep 5 # Until the servers of all hosts listen.
AWS_ENDPOINT_URL_S3=http://s3.test:9000 CROSSFLOW_S3_ADDRESSING_STYLE=virtual AWS_EC2_METADATA_DISABLED=true no_proxy=s3.test \
  "${CROSSFLOW_BINARY:-build/release/crossflow}" emulate "${@:5}" --hosts "$1" --host-index "$host_index" "${store_options[@]}"
