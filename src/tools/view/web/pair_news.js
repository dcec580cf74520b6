// The present state of a pair of endpoints, in words.
import {isLive, timeShown} from 'banner';
import {html} from 'dom';
import {scaled, span} from 'format';
import {endpointsDown, flowColumns} from 'panels';

/** @param {number} nanoseconds */
const seconds = (nanoseconds) => `${(Math.max(0, nanoseconds) / 1e9).toFixed(1)} s`;

/** @type {(last: LinkNews['last'], state: State, name: string) => string} */
function lastChange(last, state, name) {
  if (!last && state.without_satellite?.includes(name))
    return `${isLive(state) ? 'has' : 'had'} no satellite`;
  if (!last) return isLive(state) ? 'no handover so far' : 'no handover';
  const outage = last.outage_ns > 0 ? `, with an outage of ${span(last.outage_ns)}` : '';
  const when =
      isLive(state) ? `${seconds(state.summary.time_ns - last.time_ns)} ago` : `at ${seconds(last.time_ns)}`;
  if (last.to === null) return `lost ${last.from} ${when}, and ${isLive(state) ? 'has' : 'had'} no satellite`;
  return last.from === null ? `gained ${last.to} ${when}${outage}` :
                              `handed over to ${last.to} ${when}${outage}`;
}

/** @type {(next: LinkNews['next'], state: State, name: string) => string} */
function nextChange(next, {summary, ...slots}, name) {
  if (!next) {
    const own = new Map(Object.entries(slots.next_own_slots_ns ?? {}));
    const next_slot_ns = own.get(name) ?? slots.next_slot_ns;
    const soon = next_slot_ns !== null && next_slot_ns < summary.duration_ns;
    return soon ? `Next slot in ${seconds(next_slot_ns - summary.time_ns)}.` : '';
  }
  const what = next.to === null ? 'Loses its satellite' :
      next.from === null        ? `Gains ${next.to}` :
             next.from === next.to ? 'Next outage, on the same satellite,' :
                                     `Next handover, to ${next.to},`;
  return `${what} in ${seconds(next.time_ns - summary.time_ns)}.`;
}

/** @param {LivePair} pair */
const presentDelay = ({delay_ns}) => delay_ns === null ? '–' : span(delay_ns);

/** @param {LivePair} pair */
const presentRate = ({rate_bps}) => scaled(rate_bps, 'bit/s');

/** @type {(state: State, pairs: LivePair[]) => Record<string, (pair: ListedPair) => string>} */
export function pairColumns(state, pairs) {
  /** @type {Record<string, (pair: LivePair) => string>} */
  const columns = {
    ...flowColumns(pairs),
    [isLive(state) ? 'delay now' : 'last delay']: presentDelay,
    'throughput': presentRate
  };
  return Object.fromEntries(
      Object.entries(columns).map(([heading, cell]) => [heading, ({minute}) => minute ? cell(minute) : '–']));
}

/** @type {(minute: LivePair|undefined, state: State, areAllFollowed: boolean) => (Node|string)[]} */
function flowNews(minute, state, areAllFollowed) {
  const live = isLive(state);
  if (!minute && !areAllFollowed) return ['Not among the pairs that this page follows.'];
  if (!minute) return [live ? 'No packet in the last minute.' : 'No packet for a minute.'];
  const delay = minute.delay_ns !== null ? [html('b', {}, presentDelay(minute)), ' one way'] :
                                           [`Nothing ${live ? 'has' : 'had'} arrived for 2 s`];
  return [
    ...delay, ' · ', html('b', {}, presentRate(minute)), live ? ' over the last second' : ' over a second'
  ];
}

/**
 * @param {ListedPair} pair
 * @param {State} state
 * @param {Scene} scene
 * @param {boolean} areAllFollowed Otherwise a pair without figures may be busy.
 */
export function pairNews({from, to, minute}, state, {servers, ground_links, carried, names}, areAllFollowed) {
  const {hosts} = state.summary;
  const ends = [from, to].flatMap((name, end) => {
    const line = (/** @type {Node|string} */ words) => [html('li', {}, `${name}: `, words)];
    if (!names.includes(name)) return line('a fleet. These packets found none of its endpoints.');
    const lost = hosts.find((/** @type {any} */ host) => endpointsDown(host).includes(name));
    if (lost)
      return line(html('b', {class: 'bad'}, `lost with ${lost.name} at ${seconds(lost.down_at_ns)}.`));
    const aboard = carried.find(([node]) => names[node] === name);
    if (aboard)
      return line(`on board of ${names[aboard[1]]}${state.down.includes(name) ? ', and down' : ''}.`);
    if (ground_links.includes(name))
      return line(`a ground link${state.down.includes(name) ? ', and down' : ''}.`);
    if (servers.includes(name) && state.down.includes(name))
      return line(html('b', {class: 'bad'}, `a server, and ${isLive(state) ? 'is' : 'was'} down.`));
    if (servers.includes(name)) return line('a server, with no satellite.');
    if (!minute) return [];
    const {last, next} = minute.news[end];
    return line(`${lastChange(last, state, name)}. ${isLive(state) ? nextChange(next, state, name) : ''}`);
  });
  const when = isLive(state) ? '' : `At ${seconds(timeShown(state.summary))}: `;
  return [html('li', {}, when, ...flowNews(minute, state, areAllFollowed)), ...ends];
}
