import {choice, choose, chosenPair, filtered, followFilter} from 'choices';
import {byId, embedded, html, refresh} from 'dom';
import {span} from 'format';
import {PathMap} from 'map';
import {about, burstTable, busiestTables, checkTable, eventTable, flowColumns, headline, hostTable, pairTable, reasons, userTable} from 'panels';
import {Plot, zoomAll} from 'plot';
import {backlogSpec, distributionSpec, hostSpecs, pairSpecs, skySpecs} from 'plot_specs';

/** @type {ReportData} */
const data = embedded('data');

/** @type {(first: number, last: number) => void} */
const zoomRound = (first, last) =>
    zoomAll(`${Math.max(0, first - 0.5).toFixed(2)}_${(last + 0.5).toFixed(2)}`);

/** @param {PathMap} map */
function showPairs(map) {
  const specs = (/** @type {Pair} */ pair) =>
      [distributionSpec(data.pairs, pair), ...pairSpecs(data, pair), backlogSpec(data, pair),
       ...skySpecs(data, pair)];
  const plots = specs(data.pairs[0]).map((spec) => new Plot(spec));
  const [distribution, ...overTime] = plots.map((plot) => plot.element);
  byId('distribution').append(distribution);
  byId('pair-plots').append(...overTime);
  const columns = flowColumns(data.pairs);
  const present = () => chosenPair(data.pairs) ?? data.pairs[0];
  const pick = (/** @type {Pair} */ {from, to}) => {
    choose({from, to});
    show();
  };
  const list = () => refresh(byId('pairs'), pairTable(filtered(data.pairs), present(), pick, columns));
  const show = () => {
    const pair = present();
    list();
    byId('pair-name').textContent = `${pair.from} → ${pair.to}`;
    specs(pair).forEach((spec, index) => plots[index].update(spec));
    map.choose(pair);
    refresh(byId('bursts'), ...burstTable(pair, showBurst));
  };
  const showBurst = (/** @type {number} */ first, /** @type {number} */ last) => {
    zoomRound(first, last);
    map.showTime(first * 1e9);
  };
  addEventListener('hashchange', show);
  byId('filter').hidden = false;
  followFilter(byId('filter'), list);
  show();
  byId('pair-note').textContent =
      `Means over ${
          span(
              data.interval_ns)}, by time of sending; throughput by time of arrival. Drag to zoom, and double-click to go back.` +
      (data.pairs_left_out > 0 ? ` ${data.pairs_left_out} quieter pairs are only in flows.csv.` : '');
}

byId('about').textContent = about(data.summary);
refresh(byId('reasons'), ...reasons(data.summary));
byId('headline').append(...headline(data.summary));
const map = new PathMap(data, embedded('land'));
byId('map').append(map.element);
if (data.pairs.length > 0) {
  showPairs(map);
} else {
  byId('pair-note').textContent = 'No real packet was sent from one endpoint to another.';
  map.choose(undefined);
}
if (data.expired_left_out > 0) {
  byId('pair-note')
      .append(` An earlier release saved this result, so the pairs' figures leave out the ${
          data.expired_left_out} packets whose TTL ran out.`);
}
byId('host-plots').append(...hostSpecs(data).map((spec) => new Plot(spec).element));
addEventListener('hashchange', () => zoomAll(choice('zoom')));
if (data.events.length > 0) byId('events').append(eventTable(data.events));
if (data.events_left_out > 0) {
  byId('events').after(
      html('p', {class: 'note'}, `and ${data.events_left_out} later events, in scenario.toml`));
}
if (data.summary.users) {
  byId('users').hidden = false;
  byId('user-table').append(userTable(data.summary.users));
}
if (data.summary.exact_check?.pairs > 0) {
  byId('exact-check').hidden = false;
  byId('check-table').append(checkTable(data.summary.exact_check.worst));
}
byId('hosts').append(hostTable(data.summary.hosts));
byId('nodes').append(...busiestTables(data.busiest, data.busiest_links));
