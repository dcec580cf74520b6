// Where each node is, at any instant: Earth-fixed x, y and z, in Earth radii.

const RADIANS = Math.PI / 180;

/** @type {(place: number[]) => number[]} */
export const unitVector = ([lon, lat]) =>
    [Math.cos(lat * RADIANS) * Math.cos(lon * RADIANS), Math.cos(lat * RADIANS) * Math.sin(lon * RADIANS),
     Math.sin(lat * RADIANS)];

export class Positions {
  /** @param {Scene} scene */
  constructor({satellites, places, carried}) {
    this.carried = carried;
    this.satellites = satellites;
    this.xyz = new Float32Array(3 * (satellites + places.length));
    this.xyz.set(places.flatMap(unitVector), 3 * satellites);
    this.header = new Float64Array([0, 1, 0]);
    this.frames = new Int16Array(6 * satellites);
  }

  /** @param {ArrayBuffer} reel sky.bin, as sky_frames.hh describes it. */
  load(reel) {
    this.header = new Float64Array(reel, 0, 3);
    this.frames = new Int16Array(reel, this.header.byteLength);
  }

  /** The farthest satellite's distance from the Earth's centre. */
  get reach() { return Math.max(1, this.header[2] * 32767); }

  /** @param {number} time_ns */
  moveTo(time_ns) {
    const [first, step, unit] = this.header;
    const {frames, xyz} = this, size = 3 * this.satellites, last = frames.length / size - 1;
    const position = Math.min(last, Math.max(0, (time_ns - first) / step));
    const frame = Math.min(last - 1, Math.floor(position));
    const later = unit * (position - frame), earlier = unit - later;
    for (let index = 0, at = frame * size; index < size; ++index, ++at)
      xyz[index] = earlier * frames[at] + later * frames[at + size];
    for (const [node, satellite] of this.carried) xyz.copyWithin(3 * node, 3 * satellite, 3 * satellite + 3);
  }

  /** @param {number} node */
  placeBelow(node) {
    const [x, y, z] = this.xyz.subarray(3 * node, 3 * node + 3);
    return [Math.atan2(y, x) / RADIANS, Math.atan2(z, Math.hypot(x, y)) / RADIANS];
  }
}

// The run's time between summaries. It slews towards each, so that their jitter does not shake the sky.
export class SmoothClock {
  constructor() {
    this.time_ns = 0;
    this.at = 0;
    this.rate = 0;
  }

  now() { return this.time_ns + this.rate * 1e6 * Math.min(2000, performance.now() - this.at); }

  /**
   * @param {number} time_ns
   * @param {boolean} ticking In real time.
   */
  steer(time_ns, ticking) {
    const shown = this.now(), behind_s = (time_ns - shown) / 1e9;
    const slewing = ticking && Math.abs(behind_s) < 1;
    this.time_ns = slewing ? shown : time_ns;
    this.rate = slewing ? 1 + behind_s / 2 : Number(ticking);
    this.at = performance.now();
  }
}
