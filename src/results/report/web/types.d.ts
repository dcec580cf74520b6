declare const uPlot: any;
declare const d3: any;

type Values = (number|null)[];

interface Series {
  label: string;
  colour: string;
  values: Values;
  /** Filled, and drawn on top of the stacked series before it. */
  stacked?: boolean;
  /** Left out of the key if it is always 0. */
  optional?: boolean;
}

/** Vertical lines. */
interface Marks {
  label: string;
  colour: string;
  times: number[];
  style?: 'solid'|'dashed'|'dotted';
  half?: 'upper'|'lower';
}

/** The stretch of a run that plots cover: up to the summary's time. */
interface Extent {
  summary: any;
  since_ns?: number;
}

interface PlotSpec {
  title: string;
  /** What the plot is of, for its export. */
  subject?: string;
  /** The vertical axis's title, if it is not the plot's. */
  quantity?: string;
  unit: string;
  /** The horizontal axis, if it is not run time. */
  across?: {title: string, unit: string};
  /** Seconds of run time, or the values of `across`, ascending from one edge of the plot to the other. */
  times: number[];
  series: Series[];
  marks: Marks[];
  /** The vertical axis reaches at least this far. */
  least?: number;
  /** A dashed horizontal line. */
  limit?: number;
}

/** A plot laid out in CSS pixels, which both the canvas and the SVG export draw from. */
interface Layout {
  left: number;
  top: number;
  width: number;
  height: number;
  x: (time: number) => number;
  y: (value: number) => number;
}

/** The columns of flows.csv for one pair of endpoints. */
interface Flow {
  from: string;
  to: string;
  time_ns: number[];
  packets: number[];
  delivered: number[];
  queue_full: number[];
  no_link: number[];
  host_lost: number[];
  arrived_bytes: number[];
  propagation_ns: Values;
  wait_ns: Values;
  error_ns: Values;
  max_delay_ns: Values;
  jitter_ns: Values;
  handover: number[];
  no_route: number[];
  loss: number[];
  expired: number[];
  obstructed: number[];
}

interface Pair extends Flow {
  /** Some of its rows of paths.csv. */
  paths: Path[];
  /** A delay in ns, and the share of packets that took no longer. */
  delays: [number, number][];
  /**
   * For each kind of bucket on its path: rows of an interval's number, the greatest load and backlog in ns,
   * and the drops.
   */
  buckets?: Record<string, number[][]>;
  /** The largest, first. */
  bursts: LossBurst[];
  bursts_left_out: number;
}

/** As in loss_bursts.hh. */
interface LossBurst {
  cause: string;
  packets: number;
  first_id: number;
  first_ns: number;
  last_ns: number;
}

/** What a pair's plots need besides its own columns. */
interface PairContext extends Extent {
  interval_ns: number;
  /** Each endpoint's name, and its handovers' times in ns. */
  handovers: [string, number[]][];
  /** The same for outages on a satellite that it kept. */
  outages: [string, number[]][];
  /** When events start and end, in ns. */
  event_edges?: number[];
}

interface ScenarioEvent {
  at_ns: number;
  until_ns: number|null;
  text: string;
}

interface Path {
  time_ns: number;
  /** Longitude, latitude and name. */
  nodes: [number, number, string][];
}

interface Place {
  node: string;
  kind: string;
  lat: number;
  lon: number;
}

/** The columns of seconds.csv for one host, summed over steps of ReportData.step_s. */
interface HostSeconds {
  name: string;
  delivered: Values;
  dropped: Values;
  releases: Values;
  late: Values;
}

/** Of real packets only. */
interface LinkRow {
  from: string;
  to: string;
  bytes: number;
}

interface NodeRow {
  node: string;
  kind: 'satellite'|'gateway';
  packets: number;
  bytes: number;
  queue_full: number;
  no_link: number;
}

interface ReportData extends PairContext {
  pairs: Pair[];
  pairs_left_out: number;
  /** Packets whose TTL ran out, if the result's flows.csv lacks them. */
  expired_left_out: number;
  events: ScenarioEvent[];
  events_left_out: number;
  /** The length of the intervals of `backlogs` and `buckets`: a whole number of epochs. */
  queue_interval_ns: number;
  /** Each endpoint's name, and rows of an interval's number and the greatest backlogs up and down, in ns. */
  backlogs?: [string, number[][]][];
  step_s: number;
  seconds: HostSeconds[];
  /** The least in each step. Empty without a lead. */
  lead_left_ms?: Values;
  busiest: NodeRow[];
  busiest_links: LinkRow[];
  places: Place[];
}
