"""The operations that must cost no cycle. Each returns the figures that show that it took place."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Callable, NamedTuple

from .faulty_substation import FaultySubstation
from .local_cluster import LocalCluster, wait_until

BASELINE_S = 10
TRAFFIC_DURATION_S = 20
POLLING_CLIENT_COUNT = 5
POLL_RATE_HZ = 10
# A process replaces all of its connections within 30 s of a rotation.
RECONNECTION_S = 35
SETTLING_S = 3
REPAIR_S = 15


def is_healthy(cluster: LocalCluster) -> bool:
    status = cluster.query_leader("/status")
    return all(node["is_up"] for node in status["nodes"]) and not any(
        region["degraded_count"] for region in status["regions"]
    )


def stop_when_safe(cluster: LocalCluster, name: str) -> None:
    wait_until(f"{name} is safe to stop", lambda: cluster.query_leader(f"/nodes/{name}/safe-to-stop")["is_safe"])
    if cluster.run_command("node", "stop", name)["stopped"] != [name]:
        raise RuntimeError(f"{name} was not running")


def restart_nodes(cluster: LocalCluster, _network: dict) -> dict:
    """Wait for nothing but safe-to-stop between nodes, so that its verdict is what is tested."""
    for name in cluster.get_names():
        stop_when_safe(cluster, name)
        cluster.start_node(name)
    wait_until("every replica has caught up", lambda: is_healthy(cluster))
    return {"restarted_count": len(cluster.get_names())}


def replace_nodes(cluster: LocalCluster, _network: dict) -> dict:
    """Add a worker, move one node of each role to a new address, and stop a peer so that it is needed."""
    new_host = cluster.get_address("worker-0")[0] + "0"
    cluster.run_command("node", "add", "worker", "worker-added", "--host", new_host, "--memory-mib=4096")
    cluster.start_node("worker-added")
    for role in ("manager", "gateway", "worker"):
        stop_when_safe(cluster, f"{role}-0")
        cluster.run_command("node", "replace", f"{role}-0", "--host", new_host)
        cluster.start_node(f"{role}-0")
    wait_until("every replica has caught up", lambda: is_healthy(cluster))
    for role in ("manager", "gateway", "worker"):
        stop_when_safe(cluster, f"{role}-1")
    time.sleep(REPAIR_S)
    return {"added_worker_replica_count": drain_until_added_worker_is_used(cluster)}


def drain_until_added_worker_is_used(cluster: LocalCluster) -> int:
    """Return its replica count. At a low load, repair prefers the workers that a region already uses."""
    for name in cluster.get_names("worker")[2:]:
        if replica_count := cluster.query_leader("/status")["nodes"][-1]["replica_count"]:
            return replica_count
        cluster.run_command("node", "drain", name)
        time.sleep(SETTLING_S)
    raise RuntimeError("the added worker has no replica although the others are drained")


def rotate_certificates(cluster: LocalCluster, _network: dict) -> dict:
    names = [*cluster.get_names(), "concentrator"]
    for name in names:
        cluster.run_command("credential", "rotate", name)
    time.sleep(RECONNECTION_S)
    results = [cluster.run_command("credential", "revoke", name, "--keep-current") for name in names]
    time.sleep(SETTLING_S)
    wait_until("every node is up", lambda: is_healthy(cluster))
    return {"revoked_count": sum(len(result["revoked_serials"]) for result in results)}


def flood_gateways(cluster: LocalCluster, network: dict) -> dict:
    name = network["substations"][0]["name"]
    cluster.run_command("credential", "issue", "substation", name)
    substation = FaultySubstation(name, cluster.directory / "credentials" / name, network["rate_hz"])
    addresses = [cluster.get_address(gateway) for gateway in cluster.get_names("gateway")]
    counts = asyncio.run(substation.send_traffic(addresses, TRAFFIC_DURATION_S))
    if not counts["rejection_count"]:
        raise RuntimeError(f"no gateway told the substation why it was refused: {counts}")
    return counts


def poll_status(cluster: LocalCluster, _network: dict) -> dict:
    users = [f"viewer-{index}" for index in range(POLLING_CLIENT_COUNT)]
    for user in users:
        cluster.run_command("credential", "issue", "viewer", user)
    leader = cluster.query_leader("/status")["leader"]

    def run_client(user: str) -> list[float]:
        durations_s = []
        start_s = time.monotonic()
        with closing(cluster.connect_manager(leader, user)) as connection:
            for index in range(TRAFFIC_DURATION_S * POLL_RATE_HZ):
                due_s = start_s + index / POLL_RATE_HZ
                time.sleep(max(0, due_s - time.monotonic()))
                connection.request("GET", "/v1/status")
                response = connection.getresponse()
                body = response.read()
                if response.status != 200:
                    raise RuntimeError(f"GET /v1/status returned {response.status}: {body}")
                durations_s.append(time.monotonic() - due_s)
        return durations_s

    with ThreadPoolExecutor(POLLING_CLIENT_COUNT) as threads:
        durations_s = sorted(each for client in threads.map(run_client, users) for each in client)
    return {"request_count": len(durations_s), "median_response_ms": round(1000 * durations_s[len(durations_s) // 2], 1)}


def replay_cycles(cluster: LocalCluster, network: dict) -> dict:
    to_tick = int(time.time() - SETTLING_S) * network["rate_hz"]
    from_tick = to_tick - 2 * BASELINE_S * network["rate_hz"]
    explanation = cluster.run_command("explain", network["substations"][-1]["name"], str(from_tick))
    replay = cluster.run_command("replay", network["substations"][-1]["name"], f"--from={from_tick}", f"--to={to_tick}")
    return {"explained_input_count": len(explanation["upstream"]["inputs"]), "replayed_count": replay["recomputed"]["cycle_count"]}


def wait_without_action(_cluster: LocalCluster, _network: dict) -> dict:
    time.sleep(BASELINE_S)
    return {}


class Operation(NamedTuple):
    run: Callable[[LocalCluster, dict], dict]
    duration_s: int


OPERATIONS = {
    "baseline": Operation(wait_without_action, BASELINE_S),
    "replay": Operation(replay_cycles, 30),
    "restart": Operation(restart_nodes, 130),
    "replace": Operation(replace_nodes, 110),
    "rotate": Operation(rotate_certificates, 90),
    "flood": Operation(flood_gateways, 30),
    "poll": Operation(poll_status, 35),
}
