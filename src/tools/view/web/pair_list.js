// The pairs of endpoints that the page lists. A row never moves: a new pair goes last, and a quiet one stays.

// Twice what the server follows at once.
const MOST_KEPT = 512;

/** @param {{ends: number[]}} pair */
export const keyOf = ({ends}) => ends.join('/');

export class PairList {
  /** @param {Scene} scene */
  constructor(scene) {
    this.scene = scene;
    /** @type {Map<string, ListedPair>} */
    this.byEnds = new Map();
  }

  get all() { return [...this.byEnds.values()]; }

  /** @param {LivePair[]} pairs Those of the last minute. */
  update(pairs) {
    for (const {from, to, ends} of this.all) this.byEnds.set(keyOf({ends}), {from, to, ends, route: []});
    for (const pair of pairs) this.byEnds.set(keyOf(pair), {...pair, minute: pair});
    for (const pair of this.all)
      if (this.byEnds.size > MOST_KEPT && !pair.minute) this.byEnds.delete(keyOf(pair));
  }

  /**
   * Lists a pair that the page has not heard of as a quiet one. Nothing if they are not two endpoints.
   * @type {(from: string, to: string) => ListedPair|undefined}
   */
  named(from, to) {
    const listed = this.all.find((pair) => pair.from === from && pair.to === to);
    if (listed) return listed;
    const {names, satellites, gateways} = this.scene;
    const ends = [from, to].map((name) => names.indexOf(name, satellites + gateways));
    if (ends.includes(-1)) return undefined;
    this.byEnds.set(keyOf({ends}), {from, to, ends, route: []});
    return this.byEnds.get(keyOf({ends}));
  }

  /**
   * What a click on some endpoints chooses: their pair with those clicked before, or each of their pairs in
   * turn.
   * @type {(nodes: number[], before: number[], shown: ListedPair|undefined) => ListedPair|undefined}
   */
  next(nodes, before, shown) {
    const own = [...new Set([0, 1].flatMap((end) => this.all.filter(({ends}) => nodes.includes(ends[end]))))];
    if (before.join() !== nodes.join()) return own.find(({ends}) => before.includes(ends[0])) ?? own[0];
    return own[(own.findIndex((pair) => shown && keyOf(pair) === keyOf(shown)) + 1) % own.length];
  }
}

/**
 * The links between satellites and gateways, by the real bytes a second on the present paths.
 * @type {(pairs: LivePair[], names: string[]) => LinkRow[]}
 */
export function linkLoads(pairs, names) {
  /** @type {Map<string, LinkRow>} */
  const links = new Map();
  for (const {route, rate_bps} of pairs.filter((pair) => pair.rate_bps > 0)) {
    for (let hop = 1; hop + 2 < route.length; ++hop) {
      const ends = route.slice(hop, hop + 2), [from, to] = ends.map((node) => names[node]);
      links.set(keyOf({ends}), {from, to, bytes: rate_bps / 8 + (links.get(keyOf({ends}))?.bytes ?? 0)});
    }
  }
  return [...links.values()].sort((a, b) => b.bytes - a.bytes);
}
