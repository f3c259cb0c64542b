"""Mixtures that relays make from partial rank rebuild a file, although one of its paths dies."""

import random
import signal

from local_fleet import LocalFleet, link_nodes, wait_until

GENERATION_COUNT = 4
GENERATION_SIZE = 64
SYMBOL_BYTES = 1408


def test_file_is_decoded_from_two_of_three_paths_without_repair_from_the_source(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite", transmit_start=4e9)
    station, ground = fleet.add_node("station", "station"), fleet.add_node("ground", "ground")
    relays = [fleet.add_node(f"relay-{index}", "satellite") for index in range(3)]
    for relay, delay_ms in zip(relays, (50, 90, 150)):
        link_nodes(source, relay, 1000, delay_ms=delay_ms)
        link_nodes(relay, station, 1000, delay_ms=2, loss=0.15)
    link_nodes(station, ground, 10_000, delay_ms=1)
    fleet.start_nodes()
    # The stream's header and manifest fill a part of the last 1,000 bytes.
    contents = random.Random(1).randbytes(GENERATION_COUNT * GENERATION_SIZE * SYMBOL_BYTES - 1000)
    path = fleet.directory / "scene.tif"
    path.write_bytes(contents)
    [transfer] = source.send_files("--priority", "urgent", path)
    wait_until(lambda: source.get_report()["forwarder"]["disjoint_paths"] == 3)

    # The fastest path gets half of the originals. Its relay dies too late for the source to notice.
    relays[0].stop(signal.SIGKILL)
    del source.settings["transmit_start"]
    assert source.reload().status == 200
    wait_until(lambda: source.get_report()["sender"]["open_transfers"] == 0)

    assert fleet.get_release_path(transfer).read_bytes() == contents
    report = source.get_report()
    assert report["sender"]["repair_symbols"] == 0
    assert report["forwarder"]["protected_symbols"] == GENERATION_COUNT * GENERATION_SIZE
    (row_input, row_output), (mixture_input, mixture_output) = (relay.get_report()["ports"] for relay in relays[1:])
    assert row_output["sent_repair_packets"] + row_output["sent_proactive_packets"] > 0
    assert mixture_input["received_mixtures"] >= GENERATION_COUNT * (GENERATION_SIZE // 2 + 1)
    assert mixture_output["relayed_mixtures"] >= GENERATION_COUNT * GENERATION_SIZE // 2
    assert mixture_output["sent_remixed_packets"] > 0
    # More than the dead path's half was solved, so the relay of the other half has replaced originals by mixtures.
    # Rows that the dead link returned to the source would have arrived as originals, and lowered this count.
    assert ground.get_report()["receiver"]["solved_symbols"] > GENERATION_COUNT * GENERATION_SIZE // 2
