#!/usr/bin/env bash
# Usage, as root: benchmarks/relay/veth_rate.sh benchmarks/relay/relay_rate.py [ARGUMENT...]
# Runs it across veth pairs and a router that drops 5% of the packets, in three private network namespaces. Unlike on
# loopback, the relay pays for software segmentation, and the kernel's GRO must rebuild its batches from single packets.
set -euo pipefail
[[ -n ${IS_ROUTER:-} ]] || IS_ROUTER=1 exec unshare --net "$0" "$@"

unshare --net sleep infinity &
readonly ends=$!
unshare --net sleep infinity &
readonly relay=$!
trap 'kill $ends $relay' EXIT

connect_namespace() {
  local process_id=$1 device=$2 router_address=$3 address=$4
  while [[ /proc/$process_id/ns/net -ef /proc/self/ns/net ]]; do sleep 0.01; done
  ip link add name "$device" type veth peer name port netns "$process_id"
  ip address add "$router_address/30" dev "$device"
  ethtool --offload "$device" tso off gso off tx-udp-segmentation off >/dev/null
  ip link set "$device" up
  nsenter --net --target "$process_id" sh -ec "ip address add $address/30 dev port
    ethtool --offload port tso off gso off tx-udp-segmentation off gro on >/dev/null
    ip link set port up
    ip route add default via $router_address"
}
connect_namespace "$ends" to-ends 192.0.2.5 192.0.2.6
connect_namespace "$relay" to-relay 192.0.2.9 192.0.2.10
sysctl --quiet --write net.ipv4.ip_forward=1
nft "add table ip loss; add chain ip loss forward { type filter hook forward priority 0; }
     add rule ip loss forward numgen random mod 100 < 5 drop"
# The router's work would otherwise run on the sender's core, and count as the relay's.
unshare --mount sh -ec "mount -t sysfs sysfs /sys; echo 1 >/sys/class/net/to-ends/queues/rx-0/rps_cpus
  echo 2 >/sys/class/net/to-relay/queues/rx-0/rps_cpus"
RELAY_NAMESPACE=/proc/$relay/ns/net nsenter --net --target "$ends" "$@"
