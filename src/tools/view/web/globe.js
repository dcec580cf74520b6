// The constellation in motion, with the endpoints' paths and the hot spots.
import {Backdrop, freshContext} from 'backdrop';
import {Camera} from 'camera';
import {html} from 'dom';
import {Positions} from 'positions';

// Cool colours only, so that warm ones always mean load or trouble.
const SHELL_COLOURS = ['#8fc7ff', '#b9a7ff', '#7fe3e0', '#e3ecf8', '#6f9dff', '#9ad0c2', '#c3b8e8'];
const LOST = '#ff4d5e', HOT = '#ff9d2e', DROPPING = '#ff4fd8', GATEWAY = '#35d69b', ENDPOINT = '#ffffff';
const ROUTE = '#5fe0ff', CHOSEN = '#ffe066', SPACE = '#050a16';
// Links' colours, each from a load in per cent. The last is for those that drop.
const LOADS = [
  {from: 0, colour: '#4a76b8', width: 0.8, text: 'link under 25%'},
  {from: 25, colour: '#b8d95a', width: 1.3, text: '25–60%'},
  {from: 60, colour: HOT, width: 1.8, text: '60–90%'},
  {from: 90, colour: '#ff6a3d', width: 2.3, text: 'over 90%'},
  {from: Infinity, colour: DROPPING, width: 2.3, text: ''}
];
// How near to an endpoint a click must be.
const REACH_PIXELS = 12;
const LABEL_HEIGHT = 13, MOST_LABELS_OF_A_DOT = 4;
// More endpoints on satellites than this, as in a fleet, get small dots and no names.
const FEW_CARRIED = 20;

/** @type {(colour: string, text: string) => HTMLElement} */
const sign = (colour, text) => html('div', {}, html('i', {style: `color:${colour}`}), text);

export class Globe {
  /**
   * @param {HTMLCanvasElement} canvas
   * @param {object} land GeoJSON.
   * @param {Scene} scene
   * @param {(endpoints: number[]) => void} clicked
   */
  constructor(canvas, land, scene, clicked) {
    this.canvas = canvas;
    this.scene = scene;
    this.backdrop = new Backdrop(land);
    canvas.before(this.backdrop.canvas);
    this.camera = new Camera(canvas, (event) => {
      const nodes = this.endpointsAt(event);
      if (nodes) clicked(nodes);
    });
    canvas.onmousemove = (event) => canvas.style.cursor = this.endpointsAt(event) ? 'pointer' : '';
    const first = scene.satellites + scene.gateways;
    const carriers = new Map(scene.carried);
    const endpoints = [...scene.names.keys()].slice(first);
    const placeOf = (/** @type {number} */ node) =>
        carriers.get(node) ?? scene.places[node - scene.satellites].join();
    /** @type {number[][]} The endpoints at one place share a dot, as do an endpoint's links. */
    const dots = [...d3.group(endpoints, placeOf).values()];
    this.groundDots = dots.filter(([node]) => !carriers.has(node));
    this.carriedDots = dots.filter(([node]) => carriers.has(node));
    /** @type {number[][]} Each one's left, right, baseline and node. */
    this.labels = [];
    this.positions = new Positions(scene);
    this.screen = new Float32Array(this.positions.xyz.length);
    this.context = freshContext(canvas);
    /** @type {Pick<Traffic, 'pairs'|'busiest'|'links'>} */
    this.traffic = {pairs: [], busiest: [], links: []};
    /** @type {ListedPair|undefined} */
    this.chosen = undefined;
    /** @type {Set<string>} The names of the nodes that are down with their hosts. */
    this.lost = new Set();
    /** @type {Set<string>} Endpoints that an event has taken down. */
    this.down = new Set();
  }

  shellSigns() {
    return this.scene.shells.map(
        ({name, count}, number) =>
            sign(SHELL_COLOURS[number % SHELL_COLOURS.length], `${name} · ${count.toLocaleString('en')}`));
  }

  signs() {
    const red =
        [this.lost.size > 0 && 'host lost', this.down.size > 0 && 'down'].filter(Boolean).join(', or ');
    const loads = this.traffic.links.length > 0 ? LOADS.slice(0, -1) : [];
    return [
      sign(ENDPOINT, 'endpoint'), sign(GATEWAY, 'gateway'), sign(ROUTE, 'path'), sign(HOT, 'hot spot'),
      sign(DROPPING, 'queue full'), ...(red ? [sign(LOST, red)] : []),
      ...loads.map(({colour, text}) => sign(colour, text))
    ];
  }

  /**
   * Those of the nearest dot on the ground, or the one whose name is under the pointer, or those on the
   * nearest satellite.
   * @param {MouseEvent} event
   * @returns {number[]|undefined}
   */
  endpointsAt({offsetX, offsetY}) {
    const {screen, canvas} = this;
    const x = offsetX - canvas.clientWidth / 2, y = offsetY - canvas.clientHeight / 2;
    const distance = (/** @type {number[]} */[node]) =>
        Math.hypot(screen[3 * node] - x, screen[3 * node + 1] - y);
    const nearest = (/** @type {number[][]} */ dots) =>
        d3.least(dots.filter((dot) => screen[3 * dot[0] + 2] && distance(dot) <= REACH_PIXELS), distance);
    const label =
        this.labels.find(([left, right, base]) => x >= left && x <= right && y >= base - 12 && y <= base + 3);
    return nearest(this.groundDots) ?? (label ? [label[3]] : nearest(this.carriedDots));
  }

  /** @param {ListedPair} pair */
  face({ends}) {
    // A fleet has no place.
    const nodes = ends.filter((end) => end < this.scene.names.length);
    this.camera.face(nodes.map((node) => this.positions.placeBelow(node)));
  }

  /** @param {number} time_ns */
  draw(time_ns) {
    const {camera, canvas, positions} = this;
    camera.advance();
    camera.radius = 0.47 * camera.zoom * Math.min(canvas.clientWidth, canvas.clientHeight) /
        Number(positions.reach.toFixed(2));
    positions.moveTo(time_ns);
    camera.project(positions.xyz, this.screen);
    this.backdrop.draw(camera);
    this.context = freshContext(canvas);
    this.drawLinks();
    this.drawSatellites();
    this.drawHotSpots();
    this.drawRoutes();
    this.drawGround();
  }

  drawSatellites() {
    const {context, screen, lost, scene} = this;
    const size = Math.sqrt(this.camera.zoom) * (scene.satellites > 4000 ? 1.5 : 2.2);
    const draw = (/** @type {number} */ first, /** @type {number} */ count, /** @type {boolean} */ down) => {
      for (let node = first; node < first + count; ++node) {
        if (screen[3 * node + 2] && lost.has(scene.names[node]) === down)
          context.fillRect(screen[3 * node] - size / 2, screen[3 * node + 1] - size / 2, size, size);
      }
    };
    context.globalAlpha = 0.8;
    scene.shells.forEach(({first, count}, number) => {
      context.fillStyle = SHELL_COLOURS[number % SHELL_COLOURS.length];
      draw(first, count, false);
    });
    context.globalAlpha = 1;
    context.fillStyle = LOST;
    draw(0, scene.satellites, true);
  }

  /** @type {(node: number, radius: number, colour: string, share?: number) => void} */
  dot(node, radius, colour, share = 1) {
    if (!this.screen[3 * node + 2]) return;
    this.context.fillStyle = colour;
    this.context.beginPath();
    this.context.moveTo(this.screen[3 * node], this.screen[3 * node + 1]);
    this.context.arc(this.screen[3 * node], this.screen[3 * node + 1], radius, 0, 2 * Math.PI * share);
    this.context.fill();
  }

  // A halo's area follows the node's load.
  drawHotSpots() {
    const {busiest} = this.traffic;
    for (const {id, packets, queue_full} of busiest) {
      const radius = 9 * Math.sqrt(packets / busiest[0].packets), colour = queue_full > 0 ? DROPPING : HOT;
      this.dot(id, radius, `${colour}48`);
      this.dot(id, Math.min(radius, 1.8), colour);
    }
  }

  /** @type {(routes: number[][], width: number, colour: string) => void} */
  stroke(routes, width, colour) {
    const {context, screen} = this;
    context.beginPath();
    for (const route of routes) {
      route.forEach((node, hop) => {
        const joined = hop > 0 && screen[3 * node + 2] && screen[3 * route[hop - 1] + 2];
        context[joined ? 'lineTo' : 'moveTo'](screen[3 * node], screen[3 * node + 1]);
      });
    }
    Object.assign(context, {lineWidth: width, strokeStyle: colour, lineJoin: 'round'});
    context.stroke();
  }

  // Of a link's two directions, the fuller is on top.
  drawLinks() {
    /** @type {number[][][]} */
    const bands = LOADS.map(() => []);
    for (const [from, to, percent, drops] of this.traffic.links)
      bands[drops ? LOADS.length - 1 : LOADS.findIndex((band) => band.from > percent) - 1].push([from, to]);
    LOADS.forEach(({colour, width}, band) => this.stroke(bands[band], width, colour));
  }

  drawRoutes() {
    this.stroke(this.traffic.pairs.map((pair) => pair.route), 1.1, `${ROUTE}b0`);
    const route = this.chosen?.route ?? [];
    this.stroke([route], 5, `${SPACE}90`);
    this.stroke([route], 2.2, CHOSEN);
    for (const node of route) this.dot(node, 2.8, CHOSEN);
  }

  drawGround() {
    const {satellites, gateways} = this.scene, {groundDots, carriedDots} = this;
    for (let node = satellites; node < satellites + gateways; ++node) this.dot(node, 1.7, GATEWAY);
    const areFew = carriedDots.length <= FEW_CARRIED;
    for (const nodes of carriedDots) this.drawEndpoints(nodes, areFew ? 2.8 : 1.5);
    for (const nodes of groundDots) this.drawEndpoints(nodes, nodes.length > 1 ? 4 : 2.8);
    const chosen =
        [...groundDots, ...carriedDots].filter((nodes) => nodes.some((node) => this.isChosen(node)));
    this.labels = [];
    for (const nodes of new Set([...chosen, ...groundDots, ...areFew ? carriedDots : []]))
      this.drawLabels(nodes);
  }

  /** @param {number} node */
  isChosen(node) { return this.chosen?.ends.includes(node) ?? false; }

  /** @param {number} node */
  isOut(node) { return this.lost.has(this.scene.names[node]) || this.down.has(this.scene.names[node]); }

  /**
   * One dot, with a red slice for those that are lost or down.
   * @type {(nodes: number[], radius: number) => void}
   */
  drawEndpoints(nodes, radius) {
    const out = nodes.filter((node) => this.isOut(node)).length / nodes.length;
    if (out < 1) this.dot(nodes[0], radius, ENDPOINT);
    if (out > 0) this.dot(nodes[0], radius, LOST, Math.max(out, 0.25));
  }

  /** @param {number[]} nodes Of one dot. A label is left out if earlier ones take all four corners. */
  drawLabels(nodes) {
    const {context} = this, edge = this.canvas.clientWidth / 2;
    const [dotX, dotY, isInSight] = this.screen.subarray(3 * nodes[0], 3 * nodes[0] + 3);
    if (!isInSight || dotX >= edge) return;
    Object.assign(context, {font: '600 12px system-ui, sans-serif', lineWidth: 3, strokeStyle: SPACE});
    const weight = (/** @type {number} */ node) => 2 * Number(this.isChosen(node)) + Number(this.isOut(node));
    const named = [...nodes].sort((a, b) => weight(b) - weight(a)).slice(0, MOST_LABELS_OF_A_DOT);
    named.sort((a, b) => a - b).forEach((node, line) => {
      const name = this.scene.names[node], width = Math.min(context.measureText(name).width, 2 * edge - 8);
      const east = Math.min(dotX + 6, edge - width - 4), west = Math.max(dotX - 6 - width, 4 - edge);
      const below = Math.round(dotY) + 12 + line * LABEL_HEIGHT,
            above = Math.round(dotY) - 4 - line * LABEL_HEIGHT;
      const place = [[east, below], [east, above], [west, below], [west, above]].find(
          ([x, y]) => !this.labels.some(
              (box) => x < box[1] && box[0] < x + width && Math.abs(y - box[2]) < LABEL_HEIGHT));
      if (!place) return;
      const [x, y] = place, right = x + width;
      this.labels.push([x, right, y, node]);
      context.fillStyle = this.isOut(node) ? LOST : this.isChosen(node) ? CHOSEN : ENDPOINT;
      context.strokeText(name, x, y, width);
      context.fillText(name, x, y, width);
    });
  }
}
