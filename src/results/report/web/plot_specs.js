// What each plot shows.
import {span, sum} from 'format';

// From Okabe and Ito's palette, which colour-blind readers can tell apart.
const BLUE = '#0072b2', ORANGE = '#e69f00', GREEN = '#009e73', PURPLE = '#cc79a7', RED = '#d55e00';
const PALE_BLUE = '#bfe0f5', GREY = '#8c959f', DARK = '#333333', BROWN = '#8a5a00', PALE_GREEN = '#a6dfcd';
const SKY_BLUE = '#56b4e9';
const HOST_COLOURS = [BLUE, ORANGE, GREEN, PURPLE, SKY_BLUE, RED, GREY, '#333333'];

// A delay is held this long for the next packet, so that a flow as sparse as ping's reads as one curve.
const DELAY_HOLD_S = 2;
// With this many packets in an interval, one more or less changes its rate little.
const DENSE_PACKETS = 10;

/**
 * Turns values for intervals into a staircase across the whole run, with gaps where nothing was measured.
 * @param {Extent} extent
 * @param {number} width Of the intervals that start at `spec.times`.
 * @param {PlotSpec} spec
 * @param {number} hold How many seconds of gap the value before it may fill.
 * @returns {PlotSpec}
 */
function stairs({summary, since_ns = 0}, width, spec, hold = 0) {
  const end = Math.max(1, summary.time_ns / 1e9);
  /** @type {[number, number][]} */
  const points = [[since_ns / 1e9, -1]];
  spec.times.forEach((start, index) => {
    const next = spec.times[index + 1] ?? Infinity;
    const held = next - start <= width * 1.001 + hold;
    const stop = held ? next : Math.max(start, Math.min(start + width, end));
    points.push([start, index], [stop, index]);
    if (!held) points.push([stop, -1]);
  });
  points.push([Math.max(end, points[points.length - 1][0]), -1]);
  /** @type {any[]} */
  const hosts = summary.hosts;
  const losses = hosts.filter((host) => host.state === 'down').map((host) => ({
                                                                     label: `${host.name} down`,
                                                                     colour: '#b3261e',
                                                                     style: /** @type {const} */ ('solid'),
                                                                     times: [host.down_at_ns / 1e9]
                                                                   }));
  return {
    ...spec,
    times: points.map(([time]) => time),
    series:
        spec.series.map((each) => ({...each, values: points.map(([, index]) => each.values[index] ?? null)})),
    marks: [...spec.marks, ...losses],
  };
}

/** @type {(since_ns: number, width: number, length: number) => number[]} */
const intervals = (since_ns, width, length) =>
    Array.from({length}, (_none, index) => since_ns / 1e9 + index * width);

/**
 * The starts of the whole intervals before the network began to drain, which would read as a collapse.
 * @param {Extent} extent
 * @param {number} width
 */
function busyIntervals({summary, since_ns = 0}, width) {
  const end = Math.min(summary.duration_ns, summary.stopped?.time_ns ?? summary.time_ns) / 1e9;
  return intervals(since_ns, width, Math.max(1, Math.floor((end - since_ns / 1e9) / width + 1e-9)));
}

/**
 * Queues are measured once an epoch, so their intervals may be longer than a pair's. The last may be cut
 * short.
 * @param {ReportData} data
 */
function queueIntervals(data) {
  const busy_ns = busyIntervals(data, data.interval_ns / 1e9).length * data.interval_ns;
  const width = data.queue_interval_ns / 1e9;
  const times = intervals(0, width, Math.ceil(busy_ns / data.queue_interval_ns));
  return {width, times, lengths: times.map((start) => Math.min(width, busy_ns / 1e9 - start))};
}

/** @type {(label: string, colour: string, values: Values) => Series} */
const area = (label, colour, values) => ({label, colour, values, stacked: true});

/** @type {(label: string, colour: string, values: Values) => Series} */
const optionalArea = (label, colour, values) => ({...area(label, colour, values), optional: true});

const inSeconds = (/** @type {number[]} */ times) => times.map((time) => time / 1e9);
const nameOf = (/** @type {Flow} */ pair) => `${pair.from} → ${pair.to}`;

/**
 * Both ends often change at the same slot, so the sender has the upper half and the receiver the lower.
 * @param {PairContext} data
 * @param {Flow} pair
 * @returns {Marks[]}
 */
function pairMarks({handovers, outages, event_edges = []}, pair) {
  const atEnds = [pair.from, pair.to].flatMap((name, end) => {
    const of = (/** @type {[string, number[]][]} */ lists) => inSeconds(new Map(lists).get(name) ?? []);
    /** @type {Pick<Marks, 'colour'|'half'>} */
    const look = end === 0 ? {colour: DARK, half: 'upper'} : {colour: PURPLE, half: 'lower'};
    return /** @type {Marks[]} */ ([
      {...look, label: `${name} handover`, times: of(handovers)},
      {...look, label: `${name} outage`, times: of(outages), style: 'dotted'},
    ]);
  });
  return [...atEnds, {label: 'event', colour: BROWN, times: inSeconds(event_edges), style: 'solid'}];
}

/**
 * An interval holds too few of a thin flow's packets to give a rate: a ping every 200 ms would read as 0 and
 * double by turns. So the curve is of whole seconds, and intervals are added only where packets are many.
 * @param {PairContext} data
 * @param {Flow} pair
 */
function throughput(data, pair) {
  const width = data.interval_ns / 1e9, perSecond = Math.max(1, Math.round(1 / width));
  const times = busyIntervals(data, width);
  // An interval with no packets has no row, and a throughput of 0.
  const bytes =
      new Map(pair.time_ns.map((time, index) => [time / data.interval_ns, pair.arrived_bytes[index]]));
  const rates = times.map((time) => 8 * (bytes.get(Math.round(time / width)) ?? 0) / width / 1e6);
  const means = rates.map((_rate, index) => {
    // A last second that is not whole takes in the end of the one before.
    const first = Math.max(0, Math.min(index - index % perSecond, rates.length - perSecond));
    const second = rates.slice(first, first + perSecond);
    return sum(second) / second.length;
  });
  const isDense = perSecond > 1 && sum(pair.delivered) >= DENSE_PACKETS * pair.packets.filter(Boolean).length;
  const series = [
    {label: `delivered, over ${span(perSecond * data.interval_ns)}`, colour: GREEN, values: means},
    {
      label: `over ${span(data.interval_ns)}`,
      colour: PALE_GREEN,
      values: rates.map((rate) => isDense ? rate : null)
    },
  ];
  return {title: 'Throughput', unit: 'Mbit/s', times, series};
}

/**
 * Delay and loss by time of sending, and throughput by time of arrival.
 * @param {PairContext} data
 * @param {Flow} pair
 */
export function pairSpecs(data, pair) {
  const sending = pair.packets.flatMap((count, row) => count > 0 ? [row] : []);
  const inMs = (/** @type {Values} */ values) =>
      sending.map((row) => pair.delivered[row] > 0 ? Number(values[row]) / 1e6 : null);
  const inPercent = (/** @type {number[]} */ counts) =>
      sending.map((row) => 100 * counts[row] / pair.packets[row]);
  const common = {subject: nameOf(pair), marks: pairMarks(data, pair)};
  const width = data.interval_ns / 1e9;
  const times = inSeconds(sending.map((row) => pair.time_ns[row]));
  const delay = [
    area('propagation', PALE_BLUE, inMs(pair.propagation_ns)),
    optionalArea('jitter', PALE_GREEN, inMs(pair.jitter_ns)),
    area(
        'queueing', ORANGE,
        inMs(pair.wait_ns.map((wait, row) => Number(wait) - Number(pair.jitter_ns[row])))),
    area('emulator error', RED, inMs(pair.error_ns)),
    {label: 'worst packet', colour: BLUE, values: inMs(pair.max_delay_ns)},
  ];
  const named = [pair.handover, pair.no_route, pair.loss, pair.expired, pair.obstructed];
  const others = pair.no_link.map((count, row) => count - sum(named.map((counts) => counts[row])));
  const loss = [
    optionalArea('queue full', ORANGE, inPercent(pair.queue_full)),
    optionalArea('handover or outage', BLUE, inPercent(pair.handover)),
    optionalArea('obstructed', PALE_BLUE, inPercent(pair.obstructed)),
    optionalArea('no route', DARK, inPercent(pair.no_route)),
    optionalArea('random loss', PALE_GREEN, inPercent(pair.loss)),
    optionalArea('TTL ran out', PURPLE, inPercent(pair.expired)),
    optionalArea('no link', GREY, inPercent(others)),
    optionalArea('host lost', RED, inPercent(pair.host_lost)),
  ];
  return [
    stairs(data, width, {...common, title: 'One-way delay', unit: 'ms', times, series: delay}, DELAY_HOLD_S),
    stairs(data, width, {...common, ...throughput(data, pair)}),
    stairs(data, width, {...common, title: 'Loss', unit: '%', times, series: loss, least: 1}),
  ];
}

/**
 * The queues of the sender's uplink and the receiver's downlink.
 * @param {ReportData} data
 * @param {Flow} pair
 */
export function backlogSpec(data, pair) {
  const {width, times} = queueIntervals(data);
  /** @type {(name: string, column: number) => Values} */
  const backlog = (name, column) => {
    const byInterval = new Map(new Map(data.backlogs).get(name)?.map((row) => [row[0], row[column] / 1e6]));
    return times.map((_time, index) => byInterval.get(index) ?? 0);
  };
  const series = [
    {label: `${pair.from} uplink`, colour: BLUE, values: backlog(pair.from, 1)},
    {label: `${pair.to} downlink`, colour: ORANGE, values: backlog(pair.to, 2)},
  ];
  return stairs(data, width, {
    title: 'Backlog',
    subject: nameOf(pair),
    unit: 'ms',
    times,
    series,
    marks: pairMarks(data, pair),
    least: 1
  });
}

/**
 * The buckets on a pair's path, real and synthetic packets together: the worst of each kind.
 * There are none unless the run recorded buckets.
 * @param {ReportData} data
 * @param {Pair} pair
 */
export function skySpecs(data, pair) {
  if (!data.pairs.some((each) => each.buckets)) return [];
  const {width, times, lengths} = queueIntervals(data);
  const kinds = [
    ['gateway_uplink', 'gateway uplink', BLUE], ['satellite', 'satellite', GREEN],
    ['isl', 'between satellites', PURPLE], ['gateway_downlink', 'gateway downlink', ORANGE],
    ...[['cell_uplink', 'cell uplink', RED], ['cell_downlink', 'cell downlink', GREY],
        ['uplink', 'own uplink', DARK], ['downlink', 'own downlink', SKY_BLUE]]
        .filter(([kind]) => data.pairs.some((each) => each.buckets?.[kind]))
  ];
  /** @type {(quantity: string, unit: string, value: (row: number[]) => number) => PlotSpec} */
  const plot = (quantity, unit, value) => {
    const series = kinds.map(([kind, label, colour]) => {
      const byInterval = new Map(pair.buckets?.[kind]?.map((row) => [row[0], value(row)]));
      return {label, colour, values: times.map((_time, index) => byInterval.get(index) ?? null)};
    });
    const title = `${quantity} in the sky`, marks = pairMarks(data, pair);
    return stairs(
        data, width, {title, subject: nameOf(pair), quantity, unit, times, series, marks, least: 1});
  };
  return [
    plot('Load', '%', (row) => 100 * row[1]), plot('Backlog', 'ms', (row) => row[2] / 1e6),
    plot('Drops', 'packets/s', (row) => row[3] / lengths[row[0]])
  ];
}

/**
 * The distribution of a pair's delays, and of those on the way back.
 * @param {Pair[]} pairs
 * @param {Pair} pair
 * @returns {PlotSpec}
 */
export function distributionSpec(pairs, pair) {
  const back = pairs.find(({from, to}) => from === pair.to && to === pair.from);
  const steps =
      [...new Set([...pair.delays, ...back?.delays ?? []].map(([delay]) => delay))].sort((a, b) => a - b);
  /** @type {(way: Pair|undefined, colour: string) => Series} */
  const curve = (way, colour) => {
    const shares = new Map(way?.delays);
    let share = shares.size > 0 ? 0 : null;
    const values = steps.flatMap((delay) => [share, share = shares.get(delay) ?? share]);
    return {
      label: way ? nameOf(way) : '',
      colour,
      values: values.map((each) => each === null ? null : 100 * each)
    };
  };
  return {
    title: 'Distribution of delay',
    subject: nameOf(pair),
    quantity: 'Delivered packets',
    unit: '%',
    across: {title: 'One-way delay', unit: 'ms'},
    times: steps.flatMap((delay) => [delay / 1e6, delay / 1e6]),
    series: [curve(pair, BLUE), curve(back, ORANGE)],
    marks: [],
    least: 108,
  };
}

/**
 * Lateness on each host, the load on all, and what was left of a lead.
 * @param {Extent & Pick<ReportData, 'seconds'|'step_s'|'lead_left_ms'>} data
 */
export function hostSpecs({seconds, step_s: width, lead_left_ms: left = [], ...extent}) {
  const steps = Math.max(0, ...seconds.map((host) => host.releases.length));
  const times = intervals(extent.since_ns ?? 0, width, steps);
  const lateness = seconds.map(
      ({name, releases, late}, number) => ({
        label: name,
        colour: HOST_COLOURS[number % HOST_COLOURS.length],
        values: releases.map(
            (count, index) => count === null ? null : 100 * (late[index] ?? 0) / Math.max(1, count)),
      }));
  const busy = busyIntervals(extent, width);
  const rate = (/** @type {'delivered'|'dropped'} */ count) =>
      busy.map((_time, index) => sum(seconds.map((host) => host[count][index])) / width);
  const load = [area('delivered', PALE_BLUE, rate('delivered')), area('dropped', RED, rate('dropped'))];
  const lead = {
    title: 'Lead left',
    unit: 'ms',
    times: intervals(0, width, left.length),
    marks: [],
    series: [{label: 'least', colour: BLUE, values: left.map((ms) => ms === null ? null : Math.max(0, ms))}],
  };
  return [
    {title: 'Late releases', unit: '%', times, marks: [], series: lateness, least: 0.15, limit: 0.1},
    {title: 'Load', unit: 'packets/s', times: busy, marks: [], series: load},
    ...(left.length > 0 ? [lead] : []),
  ].map((spec) => stairs(extent, width, spec));
}
