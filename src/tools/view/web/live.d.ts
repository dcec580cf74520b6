/** state.json. */
interface State {
  stage: 'waiting'|'running'|'silent'|'saving'|'ended';
  /** summary.json so far, or null. */
  summary: any;
  /** Changes when sky.bin does. Null until the scene is ready. */
  reel: number|null;
  next_slot_ns: number|null;
  /** The same for each dish that has a phase of its own. */
  next_own_slots_ns?: Record<string, number>|null;
  /** While it is `saving`, the hosts that do not answer. */
  awaited: string[];
  /** The endpoints that an event has taken down, or left with no gateway. */
  down: string[];
  without_satellite?: string[];
  /** Set by the page, when the server does not answer. */
  disconnected?: boolean;
}

/** scene.json: what never changes in a run. Nodes are numbered satellites, then gateways, then endpoints. */
interface Scene {
  run: string;
  satellites: number;
  gateways: number;
  names: string[];
  /** Each gateway's and endpoint's longitude and latitude. */
  places: [number, number][];
  /** The endpoints that have no satellite. */
  servers: string[];
  ground_links: string[];
  carried: [number, number][];
  shells: {name: string, first: number, count: number}[];
}

/** One row, for the whole minute. */
interface LivePair extends Flow {
  ends: [number, number];
  /** Empty if the pair is quiet, or has no path. */
  route: number[];
  /** Of the latest packets, if any arrived in the last 2 s. */
  delay_ns: number|null;
  /** Over the last second. */
  rate_bps: number;
  /** Of each end. */
  news: [LinkNews, LinkNews];
}

interface ListedPair {
  from: string;
  to: string;
  ends: number[];
  route: number[];
  /** Absent if it has sent nothing for a minute. */
  minute?: LivePair;
}

/** A null satellite is none. */
interface LinkChange {
  time_ns: number;
  from: string|null;
  to: string|null;
}

interface LinkNews {
  last: LinkChange&{outage_ns: number}|null;
  /** Known from `notices.lead` before it. */
  next: LinkChange|null;
}

/** The plots' stretch of run time. */
interface Minute {
  since_ns: number;
  until_ns: number;
}

/** traffic.json. */
interface Traffic extends Minute {
  pairs: LivePair[];
  pairs_left_out: boolean;
  seconds: HostSeconds[];
  /** Counts are for one second. */
  busiest: (NodeRow&{id: number})[];
  /** If the run measures them. Each has its two ends, its load in per cent, and whether it drops. */
  links: [number, number, number, boolean][];
}

/** pair/FROM/TO.json. pairs.json lists them all. */
interface PairDetail extends Minute, Pick<ReportData, 'interval_ns'|'handovers'|'outages'> {
  pair: Flow;
}
