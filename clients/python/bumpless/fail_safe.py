"""Decides when a substation enters and leaves fail-safe."""

from __future__ import annotations

import heapq
from typing import Callable


class FailSafeCounter:
    """Counts misses in tick order. Statuses arrive in any order, because a deadline can exceed the period."""

    def __init__(self, miss_limit: int, on_enter: Callable[[], None], on_leave: Callable[[], None]) -> None:
        self._miss_limit = miss_limit
        self._on_enter = on_enter
        self._on_leave = on_leave
        self._uncounted_ticks: list[int] = []
        self._is_on_time_by_tick: dict[int, bool] = {}
        self._on_time_tick = -1
        self._miss_count = 0

    def add_input(self, tick: int) -> None:
        heapq.heappush(self._uncounted_ticks, tick)

    def add_status(self, tick: int, is_on_time: bool) -> None:
        """Count the status of a sent cycle, once those of the earlier ones are known."""
        self._is_on_time_by_tick[tick] = is_on_time
        while self._uncounted_ticks and self._uncounted_ticks[0] in self._is_on_time_by_tick:
            oldest_tick = heapq.heappop(self._uncounted_ticks)
            was_on_time = self._is_on_time_by_tick.pop(oldest_tick)
            if oldest_tick < self._on_time_tick:
                continue
            if was_on_time:
                self._on_time_tick = oldest_tick
            self.set_miss_count(0 if was_on_time else self._miss_count + 1)

    def set_miss_count(self, miss_count: int) -> None:
        previous_count, self._miss_count = self._miss_count, miss_count
        if previous_count < self._miss_limit <= miss_count:
            self._on_enter()
        elif miss_count < self._miss_limit <= previous_count:
            self._on_leave()
