// Polls the server. The verdict and the hosts' health have a loop of their own, which nothing else can delay.
import {showBanner} from 'banner';
import {choose, chosenPair, filtered, followFilter} from 'choices';
import {byId, embedded, refresh} from 'dom';
import {Globe} from 'globe';
import {pairNews, presentDelay, presentRate} from 'pair_news';
import {headline, hostTable, nodeTable, pairTable} from 'panels';
import {Plot} from 'plot';
import {hostSpecs, pairSpecs} from 'plot_specs';
import {SmoothClock} from 'positions';

const STATE_MS = 150, TRAFFIC_MS = 500, PATIENCE_MS = 10000, BUSIEST_LISTED = 10;

const clock = new SmoothClock();
/** @type {State} */
let state = {stage: 'waiting', summary: null, reel: null, next_slot_ns: null};
/** @type {Globe|undefined} */
let globe;
/** @type {number|null} */
let loadedReel = null;
/** The ends of the pair that is shown, as FROM/TO. */
let shownEnds = '';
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
  /** @type {State} */
  const next = await get('state.json');
  if (!next.summary) return;
  if (state.summary && state.summary.run !== next.summary.run) {
    choose({zoom: ''});
    return location.reload();
  }
  if (next.stage !== state.stage && next.stage !== 'running' && next.reel !== null)
    get('pairs.json').then((details) => lastDetails = details, () => {});
  state = next;
  const {stage, summary} = state;
  /** @type {any[]} */
  const hosts = summary.hosts;
  byId('run').hidden = false;
  showBanner(state, true);
  refresh(byId('headline'), ...headline(summary));
  refresh(
      byId('hosts'),
      hostTable(hosts.map(
          (host) => stage === 'silent' && host.state === 'up' ? {...host, state: 'no answer'} : host)));
  clock.steer(summary.time_ns, stage === 'running' && !summary.offline);
}

/** @param {Globe} shown */
function animate(shown) {
  shown.lost = new Set(state.summary.hosts.flatMap((/** @type {any} */ host) => host.nodes_down));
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

/** @param {Globe} shown */
async function showPairs(shown) {
  const {pairs} = shown.traffic;
  const pair = shown.chosen =
      chosenPair(pairs) ?? pairs.find(({ends}) => ends.join('/') === shownEnds) ?? pairs[0];
  const pick = (/** @type {LivePair} */ {from, to}) => {
    choose({from, to});
    showPairs(shown);
  };
  refresh(
      byId('pairs'),
      pairTable(filtered(pairs), pair, pick, {'delay now': presentDelay, 'throughput': presentRate}));
  byId('route').textContent = pair?.route.map((node) => shown.scene.names[node]).join(' › ') ?? '';
  refresh(byId('pair-news'), ...(pair ? pairNews(pair, state, shown.scene.servers) : []));
  if (!pair) return;
  if (pair.ends.join('/') !== shownEnds) shown.face(pair);
  shownEnds = pair.ends.join('/');
  const detail = await detailOf(pair);
  if (pair !== shown.chosen) return;
  const name = `${pair.from} → ${pair.to}`;
  byId('pair-name').textContent = name;
  if (detail) showPlots('pair-plots', pairSpecs({...detail, ...extent(detail)}, detail.pair));
  // With no answer, another pair's plots must not stand under this one's name.
  byId('pair-plots').hidden = plots['pair-plots']?.[0].spec.subject !== name;
}

async function followTraffic() {
  const {reel} = state;
  if (reel === null) return;
  if (!globe) {
    globe = new Globe(
        /** @type {HTMLCanvasElement} */ (byId('globe')), embedded('land'), await get('scene.json'));
    byId('shells').append(...globe.shellSigns());
    animate(globe);
  }
  if (reel !== loadedReel) globe.positions.load(await get('sky.bin', 'arrayBuffer'));
  loadedReel = reel;
  /** @type {Traffic} */
  const traffic = globe.traffic = await get('traffic.json');
  refresh(byId('signs'), ...globe.signs());
  refresh(byId('nodes'), nodeTable(traffic.busiest.slice(0, BUSIEST_LISTED), '/s'));
  showPlots('host-plots', hostSpecs({...extent(traffic), seconds: traffic.seconds, step_s: 1}));
  byId('pair-note').textContent = traffic.pairs.length === 0 ?
      'No real packet has gone from one endpoint to another in the last minute.' :
      traffic.pairs_left_out ?
      `Only ${traffic.pairs.length} pairs are shown here. The result will have all.` :
      '';
  await showPairs(globe);
}

followFilter(byId('filter'), () => globe && showPairs(globe));
repeat(STATE_MS, followState, () => state.summary && showBanner(state, false));
repeat(TRAFFIC_MS, followTraffic);
