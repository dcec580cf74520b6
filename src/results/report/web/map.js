// The endpoints' paths over the world.
import {figure, html, svg} from 'dom';
import {LINE_HEIGHT, wrapped} from 'plot_svg';

const WIDTH = 640, HEIGHT = 320;
const FONT = {
  'font-family': 'sans-serif',
  'font-size': 12
};
// The land's outlines are too coarse for more.
const GREATEST_ZOOM = 5;

/**
 * The last path sampled by `time`, or the first if there is none so early.
 * @param {Pair} pair
 * @param {number} time
 * @returns {Path|undefined}
 */
const pathAt = (pair, time) => pair.paths.filter((path) => path.time_ns <= time).pop() ?? pair.paths[0];

const secondOf = (/** @type {Path} */ path) => `${(path.time_ns / 1e9).toFixed(1)} s`;

const line = (/** @type {Path|undefined} */ path) => path?.nodes.map(([lon, lat]) => [lon, lat]) ?? [];

/** @type {(text: string, width: number, y: number, style: import('dom').Attributes) => SVGElement[]} */
function textLines(text, width, y, style) {
  const lines = wrapped(text, width), first = Math.min(y, HEIGHT - 4 - (lines.length - 1) * LINE_HEIGHT);
  return lines.map((part, number) => svg('text', {y: first + number * LINE_HEIGHT, ...style}, part));
}

export class PathMap {
  /**
   * @param {Pick<ReportData, 'pairs'|'places'>} data
   * @param {object} land GeoJSON.
   */
  constructor({pairs, places}, land) {
    this.pairs = pairs;
    this.places = places;
    this.land = land;
    /** @type {Pair|undefined} */
    this.chosen = undefined;
    this.projection = d3.geoEqualEarth();
    this.base = svg('g');
    this.routes = svg('g', {fill: 'none', 'stroke-linejoin': 'round'});
    const picture = svg('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, ...FONT}, this.base, this.routes);
    this.slider = html('input', {type: 'range', min: 0, value: 0, 'aria-label': 'Run time'});
    this.slider.oninput = () => this.drawRoutes();
    this.caption = html('p', {class: 'note'});
    this.element = figure(
        'Paths', html('div', {}, picture, this.slider, this.caption), () => this.titled(),
        () => this.chosen ? `${this.chosen.from} ${this.chosen.to}` : '');
  }

  get shown() { return this.chosen?.paths[this.slider.valueAsNumber]; }

  /** The map as it is, for a paper. */
  titled() {
    const {chosen, shown} = this;
    const title = ['Paths', chosen && `${chosen.from} → ${chosen.to}`, shown && `at ${secondOf(shown)}`];
    const lines = textLines(title.filter(Boolean).join(', '), WIDTH - 4, 14, {x: 2, 'font-weight': 'bold'});
    const above = 7 + lines.length * LINE_HEIGHT;
    return svg(
        'svg', {viewBox: `0 0 ${WIDTH} ${above + HEIGHT}`, ...FONT}, ...lines,
        svg('svg', {y: above, width: WIDTH, height: HEIGHT}, this.base.cloneNode(true),
            this.routes.cloneNode(true)));
  }

  /** @param {Pair|undefined} pair */
  choose(pair) {
    this.chosen = pair;
    this.slider.max = String(Math.max(0, (pair?.paths.length ?? 0) - 1));
    this.slider.hidden = this.slider.max === '0';
    const ends =
        this.places.filter((place) => this.isChosenEnd(place)).map((place) => [place.lon, place.lat]);
    // Centred on the pair, so that the map's edge does not cut its path.
    const centre = ends.length > 0 ? d3.geoCentroid({type: 'MultiPoint', coordinates: ends})[0] || 0 : 0;
    this.projection.rotate([-centre, 0]).fitExtent([[2, 2], [WIDTH - 2, HEIGHT - 2]], {type: 'Sphere'});
    this.zoomTo([...ends, ...(pair?.paths ?? []).flatMap(line)]);
    this.drawBase();
    this.drawRoutes();
  }

  /** @param {number} time_ns */
  showTime(time_ns) {
    const path = this.chosen && pathAt(this.chosen, time_ns);
    if (!path) return;
    this.slider.value = String(this.chosen?.paths.indexOf(path));
    this.drawRoutes();
  }

  /** @param {number[][]} coordinates */
  zoomTo(coordinates) {
    if (coordinates.length === 0) return;
    const [[left, top], [right, bottom]] =
        d3.geoPath(this.projection).bounds({type: 'MultiPoint', coordinates});
    const zoom = Math.min(GREATEST_ZOOM, 0.7 * WIDTH / (right - left), 0.7 * HEIGHT / (bottom - top));
    if (zoom < 1.5) return;
    const [x, y] = this.projection.translate();
    this.projection.scale(zoom * this.projection.scale()).translate([
      WIDTH / 2 + zoom * (x - (left + right) / 2), HEIGHT / 2 + zoom * (y - (top + bottom) / 2)
    ]);
  }

  /** @param {Place} place */
  isChosenEnd(place) { return place.node === this.chosen?.from || place.node === this.chosen?.to; }

  /**
   * @param {object} shape GeoJSON.
   * @param {import('dom').Attributes} style
   */
  shape(shape, style, radius = 1) {
    return svg('path', {d: d3.geoPath(this.projection).digits(1).pointRadius(radius)(shape) ?? '', ...style});
  }

  drawBase() {
    const sites = (/** @type {string} */ kind) => ({
      type: 'MultiPoint',
      coordinates: this.places.filter((place) => place.kind === kind).map((place) => [place.lon, place.lat]),
    });
    this.base.replaceChildren(
        this.shape({type: 'Sphere'}, {fill: '#f3f8fc', stroke: '#d0d7de'}),
        this.shape(this.land, {fill: '#dde1e4'}), this.shape(sites('gateway'), {fill: '#009e73'}, 1.1),
        this.shape(sites('endpoint'), {fill: '#333333'}, 2));
  }

  drawRoutes() {
    const {shown} = this;
    // A pair with no sample of that moment may have had no path.
    const all = this.pairs.map((pair) => line(pair.paths.find((path) => path.time_ns === shown?.time_ns)));
    const dots = (shown?.nodes ?? []).map(([lon, lat, name]) => {
      const [cx, cy] = this.projection([lon, lat]);
      return svg(
          'circle', {cx, cy, r: 2.6, fill: '#ffffff', stroke: '#d55e00', 'stroke-width': 1.4},
          svg('title', {}, name));
    });
    const labels = this.places.filter((place) => this.isChosenEnd(place)).flatMap(({lon, lat, node}) => {
      const [x, y] = this.projection([lon, lat]);
      const west = x < WIDTH / 2;
      return textLines(
          node, (west ? x : WIDTH - x) - 8, y + 13,
          {x: x + (west ? -6 : 6), fill: '#1f2328', 'text-anchor': west ? 'end' : 'start'});
    });
    this.routes.replaceChildren(
        this.shape(
            {type: 'MultiLineString', coordinates: all},
            {stroke: '#0072b2', 'stroke-opacity': 0.4, 'stroke-width': 0.8}),
        this.shape({type: 'LineString', coordinates: line(shown)}, {stroke: '#d55e00', 'stroke-width': 2}),
        ...dots, ...labels);
    this.caption.textContent = shown ?
        `At ${secondOf(shown)}: ${shown.nodes.map((node) => node[2]).join(' › ')}` :
        'Endpoints are black, and gateways green.';
  }
}
