// Polls the server. The verdict and the hosts' health have a loop of their own, which nothing else can delay.
import {hostsNow, isLive, showBanner} from 'banner';
import {choice, choose, filtered, followFilter} from 'choices';
import {byId, embedded, refresh} from 'dom';
import {Globe} from 'globe';
import {keyOf, linkLoads, PairList} from 'pair_list';
import {pairColumns, pairNews} from 'pair_news';
import {busiestTables, checkTable, endpointsDown, headline, hostTable, pairTable} from 'panels';
import {Plot} from 'plot';
import {hostSpecs, pairSpecs} from 'plot_specs';
import {SmoothClock} from 'positions';

const STATE_MS = 150, TRAFFIC_MS = 500, PATIENCE_MS = 10000;
// A state that takes longer to come is no longer the present.
const SILENCE_MS = 2000;

const clock = new SmoothClock();
/** @type {State} */
let state = {stage: 'waiting', summary: null, reel: null, next_slot_ns: null, awaited: [], down: []};
/** @type {Globe|undefined} */
let globe;
/** @type {PairList} Made with the globe. */
let list;
/** @type {number|null} */
let loadedReel = null;
/** @type {number[]} The endpoints last clicked on the globe, unless the table was used since. */
let clicked = [];
/** @type {PairDetail[]|undefined} Fetched at the end, after which the server may be gone. */
let lastDetails;
/** @type {Record<string, Plot[]>} */
const plots = {};

class NoAnswer extends Error {}

/** @type {(path: string, as?: 'json'|'arrayBuffer') => Promise<any>} */
async function get(path, as = 'json') {
  const abort = new AbortController(), timer = setTimeout(() => abort.abort(), PATIENCE_MS);
  try {
    const response = await fetch(path, {signal: abort.signal});
    if (response.ok) return await response[as]();
  } catch {
  } finally {
    clearTimeout(timer);
  }
  throw new NoAnswer(path);
}

/** @type {(pause_ms: number, step: () => Promise<void>, unanswered?: () => void) => void} */
function repeat(pause_ms, step, unanswered) {
  step()
      .catch((error) => error instanceof NoAnswer ? unanswered?.() : console.error(error))
      .finally(() => setTimeout(() => repeat(pause_ms, step, unanswered), pause_ms));
}

/** @type {(id: string, specs: PlotSpec[]) => void} */
function showPlots(id, specs) {
  if (plots[id]) return specs.forEach((spec, index) => plots[id][index].update(spec));
  plots[id] = specs.map((spec) => new Plot(spec));
  byId(id).append(...plots[id].map((plot) => plot.element));
}

/** @type {(minute: Minute) => Extent} */
const extent = ({since_ns, until_ns}) => ({since_ns, summary: {...state.summary, time_ns: until_ns}});

async function followState() {
  const silence = setTimeout(loseServer, SILENCE_MS);
  /** @type {State} */
  const next = await get('state.json').finally(() => clearTimeout(silence));
  if (!next.summary) return;
  if (state.summary && state.summary.run !== next.summary.run) {
    choose({zoom: '', globe: ''});
    return location.reload();
  }
  if (next.stage !== state.stage && next.stage !== 'running' && next.reel !== null)
    get('pairs.json').then((details) => lastDetails = details, () => {});
  const wasLive = isLive(state);
  state = next;
  if (globe && isLive(state) !== wasLive) showPairs(globe);
  const {stage, summary} = state;
  byId('run').hidden = false;
  showBanner(state);
  refresh(byId('headline'), ...headline(summary));
  const checked = summary.exact_check?.worst ?? [];
  byId('exact-check').hidden = checked.length === 0;
  if (checked.length > 0) refresh(byId('check-table'), checkTable(checked));
  refresh(byId('hosts'), hostTable(hostsNow(state)));
  clock.steer(summary.time_ns, stage === 'running' && !summary.offline);
}

function loseServer() {
  if (!state.summary || state.disconnected) return;
  state.disconnected = true;
  showBanner(state);
  refresh(byId('hosts'), hostTable(hostsNow(state)));
  clock.steer(state.summary.time_ns, false);
  if (globe) showPairs(globe);
}

/**
 * Satellites that other hosts have taken over are lost no longer.
 * @param {any} summary
 * @returns {string[]}
 */
function stillLost({hosts, takeovers = [], time_ns}) {
  const past = takeovers.filter((/** @type {any} */ takeover) => takeover.back_ns <= time_ns);
  const relieved = new Set(past.map((/** @type {any} */ takeover) => takeover.from));
  return hosts.flatMap(
      (/** @type {any} */ host) => relieved.has(host.name) ? endpointsDown(host) : host.nodes_down);
}

/** @param {Globe} shown */
function animate(shown) {
  shown.lost = new Set(stillLost(state.summary));
  shown.down = new Set(state.down);
  shown.draw(clock.now());
  requestAnimationFrame(() => animate(shown));
}

/**
 * @param {LivePair} pair
 * @returns {Promise<PairDetail|undefined>}
 */
async function detailOf({from, to, ends}) {
  const kept = lastDetails?.find(({pair}) => pair.from === from && pair.to === to);
  return kept && state.stage === 'ended' ? kept : await get(`pair/${ends.join('/')}.json`).catch(() => kept);
}

/** @type {(shown: Globe, pair: ListedPair) => void} */
function pick(shown, {from, to}) {
  choose({from, to});
  showPairs(shown);
}

/** @type {(shown: Globe, nodes: number[]) => void} */
function pickEndpoints(shown, nodes) {
  const pair = list.next(nodes, clicked, shown.chosen);
  clicked = nodes;
  pair ? pick(shown, pair) : showPairs(shown);
}

/** @param {Globe} shown */
function pairNote({traffic, scene}) {
  const {all} = list;
  if (traffic.pairs_left_out)
    return `Only ${traffic.pairs.length} pairs are shown here. The result will have all.`;
  if (clicked.length > 0 && !all.some(({ends}) => ends.some((node) => clicked.includes(node)))) {
    const others = clicked.length > 1 ? `and ${clicked.length - 1} more there have` : 'has';
    return `${scene.names[clicked[0]]} ${others} no real packets to show.`;
  }
  return all.length === 0 ? 'No real packet has gone from one endpoint to another in the last minute.' : '';
}

/** @param {Globe} shown */
async function showPairs(shown) {
  const before = shown.chosen;
  const pair = shown.chosen = list.named(choice('from'), choice('to')) ??
      (before && list.named(before.from, before.to)) ?? list.all[0];
  if (pair && !before && !shown.camera.wasKept) shown.face(pair);
  const pickRow = (/** @type {ListedPair} */ row) => {
    clicked = [];
    shown.face(row);
    pick(shown, row);
  };
  refresh(
      byId('pairs'), pairTable(filtered(list.all), pair, pickRow, pairColumns(state, shown.traffic.pairs)));
  byId('pair-note').textContent = pairNote(shown);
  for (const id of ['minute', 'second'])
    byId(id).textContent = `in the last ${id}${isLive(state) ? '' : ' that was heard'}`;
  if (!pair) return;
  const name = `${pair.from} → ${pair.to}`;
  byId('route').textContent = pair.route.map((node) => shown.scene.names[node]).join(' › ');
  refresh(byId('pair-news'), ...pairNews(pair, state, shown.scene, !shown.traffic.pairs_left_out));
  byId('pair-name').textContent = name;
  // Until the answer comes, another pair's plots must not stand under this one's name.
  const showOnlyOwnPlots = () => byId('pair-plots').style.visibility =
      pair.minute && plots['pair-plots']?.[0].spec.subject === name ? '' : 'hidden';
  showOnlyOwnPlots();
  const detail = pair.minute && await detailOf(pair.minute);
  if (!detail || !shown.chosen || keyOf(pair) !== keyOf(shown.chosen)) return;
  showPlots('pair-plots', pairSpecs({...detail, ...extent(detail)}, detail.pair));
  showOnlyOwnPlots();
}

async function followTraffic() {
  const {reel} = state;
  if (reel === null) return;
  if (!globe) {
    const scene = await get('scene.json'), canvas = /** @type {HTMLCanvasElement} */ (byId('globe'));
    list = new PairList(scene);
    globe = new Globe(canvas, embedded('land'), scene, (nodes) => globe && pickEndpoints(globe, nodes));
    byId('shells').append(...globe.shellSigns());
    animate(globe);
  }
  if (reel !== loadedReel) globe.positions.load(await get('sky.bin', 'arrayBuffer'));
  loadedReel = reel;
  /** @type {Traffic} */
  const traffic = globe.traffic = await get('traffic.json');
  list.update(traffic.pairs);
  refresh(byId('signs'), ...globe.signs());
  refresh(
      byId('nodes'), ...busiestTables(traffic.busiest, linkLoads(traffic.pairs, globe.scene.names), '/s'));
  showPlots('host-plots', hostSpecs({...extent(traffic), seconds: traffic.seconds, step_s: 1}));
  await showPairs(globe);
}

followFilter(byId('filter'), () => globe && showPairs(globe));
repeat(STATE_MS, followState, loseServer);
repeat(TRAFFIC_MS, followTraffic);
