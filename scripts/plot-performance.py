#!/usr/bin/env python3
"""Draws plots into target/plots, from its measurements.json or from the file in the argument."""

import json
import sys
from pathlib import Path
from typing import TypedDict

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

PLOT_DIRECTORY = Path(__file__).resolve().parent.parent / "target/plots"
TARGET_P99_MS = 30


class LoadSeries(TypedDict):
    """One point for each run."""

    label: str
    offered_per_s: list[int]
    ticket_p50_ms: list[float]
    ticket_p99_ms: list[float]


class FaultTimeline(TypedDict):
    """One point for each second of a run."""

    label: str
    start_s: int
    length_s: int
    ticket_p99_ms: list[float]
    durable_thousands: list[int]


class LatencyTimeline(TypedDict):
    """One point for each second of a run."""

    label: str
    ticket_p99_ms: list[float]


class ResourceTimeline(TypedDict):
    """One point for each second of a run. The figures of the store are its largest node's."""

    label: str
    ticket_p99_ms: list[int]
    host_rss_mib: list[int]
    store_rss_mib: list[int]
    store_disk_mib: list[int]


def format_latency_axis(axes: Axes, label: str) -> None:
    axes.axhline(TARGET_P99_MS, color="black", linestyle=":", label="p99 target without faults")
    axes.set(yscale="log", ylabel=label)
    axes.set_ylim(bottom=20, top=max(110, axes.get_ylim()[1]))
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)


def plot_latency_by_load(all_series: list[LoadSeries]) -> Figure:
    figure = Figure(figsize=(10, 4), layout="constrained")
    for index, series in enumerate(all_series):
        axes = figure.add_subplot(1, len(all_series), index + 1)
        axes.plot(series["offered_per_s"], series["ticket_p99_ms"], "o", label="p99")
        axes.plot(series["offered_per_s"], series["ticket_p50_ms"], "x", label="p50")
        axes.set(title=series["label"], xlabel="Offered commits/s")
        axes.set_xlim(left=0)
        axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        format_latency_axis(axes, "Ticket latency, ms")
        axes.legend(loc="upper left")
    return figure


def plot_fault_timelines(timelines: list[FaultTimeline]) -> Figure:
    column_count = len(timelines)
    figure = Figure(figsize=(3.2 * column_count, 5.5), layout="constrained")
    for index, timeline in enumerate(timelines):
        edges = range(len(timeline["ticket_p99_ms"]) + 1)
        latency_axes = figure.add_subplot(2, column_count, index + 1, title=timeline["label"])
        latency_axes.stairs(timeline["ticket_p99_ms"], edges, baseline=None)
        format_latency_axis(latency_axes, "Ticket p99 by arrival, ms")
        rate_axes = figure.add_subplot(2, column_count, column_count + index + 1)
        rate_axes.stairs(timeline["durable_thousands"], edges, baseline=None)
        rate_axes.set(xlabel="Seconds", ylabel="Thousand durable commits/s")
        rate_axes.set_ylim(0, 1.1 * max(timeline["durable_thousands"]))
        rate_axes.grid(alpha=0.3)
        end_s = timeline["start_s"] + timeline["length_s"]
        for axes in (latency_axes, rate_axes):
            axes.axvspan(timeline["start_s"], end_s, color="red", alpha=0.1)
    return figure


def plot_resource_timeline(timeline: ResourceTimeline) -> Figure:
    figure = Figure(figsize=(12, 3.5), layout="constrained")
    latency_axes, memory_axes, disk_axes = (figure.add_subplot(1, 3, i) for i in (1, 2, 3))
    latency_axes.plot(timeline["ticket_p99_ms"])
    format_latency_axis(latency_axes, "Ticket p99 by arrival, ms")
    memory_axes.plot(timeline["host_rss_mib"], label="Host")
    memory_axes.plot(timeline["store_rss_mib"], label="Node")
    memory_axes.legend(loc="lower right")
    disk_axes.plot(timeline["store_disk_mib"])
    for axes, label in ((memory_axes, "RSS, MiB"), (disk_axes, "Disk use of a node, MiB")):
        axes.set(ylabel=label, ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.grid(alpha=0.3)
    figure.supxlabel("Seconds")
    return figure


def plot_latency_timelines(timelines: list[LatencyTimeline]) -> Figure:
    figure = Figure(figsize=(8, 3.5), layout="constrained")
    axes = figure.add_subplot(xlabel="Seconds")
    for timeline in timelines:
        axes.stairs(timeline["ticket_p99_ms"], baseline=None, label=timeline["label"])
    format_latency_axis(axes, "Ticket p99 by arrival, ms")
    axes.legend(loc="upper right", ncols=2)
    return figure


def main() -> None:
    path = Path(sys.argv[1]) if sys.argv[1:] else PLOT_DIRECTORY / "measurements.json"
    measurements = json.loads(path.read_text())
    PLOT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    if series := measurements.get("load"):
        plot_latency_by_load(series).savefig(PLOT_DIRECTORY / "latency-by-load.png")
    if timelines := measurements.get("faults"):
        plot_fault_timelines(timelines).savefig(PLOT_DIRECTORY / "fault-timelines.png")
    if timelines := measurements.get("peak"):
        plot_latency_timelines(timelines).savefig(PLOT_DIRECTORY / "peak-timelines.png")
    for timeline in measurements.get("ten-minutes", []):
        plot_resource_timeline(timeline).savefig(PLOT_DIRECTORY / "ten-minutes.png")


if __name__ == "__main__":
    main()
