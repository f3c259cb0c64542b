# Stations that reach only some ground nodes

## Problem

A file uses every downlink, and each station hashes over the ground nodes that it reaches. If one station misses a node, a
stream's symbols split between two nodes, and the part at the wrong one is sent again.

## Options

| Option | Assessment |
| --- | --- |
| All stations use only the nodes that all of them reach | Not built. One bad backhaul would move the whole fleet's streams, and there may be no such node |
| Sources avoid the station | Not built. The ground would no longer be one destination |
| Links between ground nodes | Not built. It needs new configuration |
| The wrong node passes the data on through a station that reaches the owner | Chosen. It costs backhaul only for the misplaced part |

In `LinkCasesTest.StationsThatEachMissAGroundNodeLoseNoGoodput`, each of three stations misses another of three nodes. The source
sends no repair, and its last receipt arrives within the time that an efficiency of 0.88 allows.

## Limit

Stations whose sets of ground nodes are disjoint still split streams, because nothing connects the two halves.
[Links between the ground nodes](default-backhaul.md) have since replaced this relay.
